# A stopped hub confirmed a revocation

- **Found by:** Independent testing of hubs.
- **Showed as:** A hub that knows that it has gone back confirms a revocation and a new operator's key, and once its latest data is back the revoked token and the old key each create 5,000 USD.
- **Cause:** A hub on old data refused only what moves money.
- **Fix:** It refuses every change. A revocation or a new operator's key acts at once, but exits with 4 until the data is proven.
- **Test:** `tests/bugs/hubs/stopped-hub-confirms-revocation.py`.
- **Cost:** They must be repeated on the latest data.
