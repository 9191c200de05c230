# A screened account's own swap was held for review

- **Found by:** the independent record of requests under faults
- **Showed as:** It swapped 100 USD through a maker, and the euros were held with no payer.
- **Cause:** A swap was known as the account's own only if its bundle never left the node.
- **Fix:** The node keeps the receipts' ids of its pending payments to their own accounts, and holds nothing for those.
- **Test:** `tests/bugs/business/screened-swap-is-held.py`
- **Cost:** One hash for each swap.
