# A surplus in a hold could not be made good

- **Found by:** Independent testing of hubs.
- **Showed as:** After a hub's restore a node lists a surplus of 300 but leaves it in a hold, so the operator's `make-good:` withdrawal is refused at every try with "only 0.00 available".
- **Cause:** Funding lent a listed surplus to peers like any other money.
- **Fix:** It is set aside as a payout is, and credit is asked back for it.
- **Test:** `tests/bugs/hubs/surplus-in-a-hold-cannot-be-made-good.py`.
- **Cost:** None.
