# A return that was redirected on a later try forgot the new address

- **Found by:** Independent testing of the API.
- **Showed as:** After `--to escrow` had failed on a ceiling, a plain rerun paid the payer.
- **Cause:** The review took the operator's address only on the first try.
- **Fix:** It takes that of each try.
- **Test:** `tests/bugs/business/redirected-return-goes-to-payer.py`.
- **Cost:** None.
