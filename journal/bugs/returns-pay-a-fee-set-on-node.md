# A fee could be set on `_node`, and returns paid it

- **Found by:** independent testing of the clients
- **Showed as:** A return of 60 delivered 59.40.
- **Cause:** Only a freeze was refused for the node's own account.
- **Fix:** So is a fee.
- **Test:** `tests/bugs/business/returns-pay-a-fee-set-on-node.py`
- **Cost:** None.
