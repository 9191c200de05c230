# A replaced primary that was cut off answered from its old state

- **Found by:** independent testing of the journal.
- **Showed as:** 401 for a valid retry, and old terms and an old hub balance with 200.
- **Cause:** tokens, terms and a stalled node's status come from memory, with no commit to show that it is current.
- **Fix:** with standbys, those answers and every 401, 403 and 404 wait for a commit, which all who wait at once share.
- **Test:** the script of this name in `tests/bugs`.
- **Cost:** with standbys, `status` is a 503 that lists the problems while nothing commits.
