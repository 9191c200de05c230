# A lost store locked held money

- **Found by:** Independent testing of the record of requests.
- **Showed as:** After a store is lost, money that is still held can never be released or returned.
- **Cause:** A decision needs the review's receipt, which was gone with the store.
- **Fix:** Lost rows are made again from the archive.
- **Test:** `tests/bugs/stores/lost-store-locks-held-money.py`.
- **Cost:** That cannot help a receipt that 7ee4699c dropped, unless it was fetched back before the loss.
