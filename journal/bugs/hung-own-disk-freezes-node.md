# A node whose own disk hung froze whole

- **Found by:** independent testing of the journal.
- **Showed as:** no answer from `status`, and 204 from `/ready`.
- **Cause:** the logic's thread waited for the index's flush, and the API read no answer as a healthy journal.
- **Fix:** commits wait for a backlogged index, and the thread does not. `status` names a disk that is behind.
- **Test:** the script of this name in `tests/bugs`.
- **Cost:** none.
