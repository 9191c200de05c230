# A replaced primary answered `busy` for a payment that its successor had completed

- **Found by:** independent testing with a record of clients' requests.
- **Showed as:** 429, which says that the key is free.
- **Cause:** refusals for load wait for no commit.
- **Fix:** with standbys, `busy` becomes `unavailable` while commits have stopped.
- **Test:** the script of this name in `tests/bugs`.
- **Cost:** none.
