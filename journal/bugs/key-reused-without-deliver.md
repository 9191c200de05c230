# A different order to a URL under a used key was answered as a repeat

- **Found by:** independent testing of the Interledger edge.
- **Showed as:** 200 `complete` with 5 sent, for an order to send 100.
- **Cause:** A repeat with no minimum borrowed the first order's exact amount, wherever that had come from.
- **Fix:** A payment records whether its exact amount was what was due.
- **Test:** `tests/bugs/connectors/key-reused-without-deliver.py`.
- **Cost:** A new stored field. Payments stored by earlier versions are matched as before.
