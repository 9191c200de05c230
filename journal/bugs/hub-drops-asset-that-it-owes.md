# A hub dropped an asset that it owed

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** A hub starts without an asset in which it still owes a pending withdrawal of 100 EUR, and then cannot give that back.
- **Cause:** The check of the config looked only at balances and holds.
- **Fix:** It counts the sum of the pending withdrawals too.
- **Test:** `tests/bugs/hubs/hub-drops-asset-that-it-owes.py`.
- **Cost:** None.
