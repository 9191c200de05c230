# A lane's total could pass 2^100, after which the journal could not be read

- **Found by:** independent testing of settlement, and of limits.
- **Showed as:** "The journal cannot be replayed", after a hold of 10^21 units was funded twice.
- **Cause:** Any total was written, but the limit on input applied when it was read.
- **Fix:** The store reads every total, so such a folder opens, and no hold is funded past the limit.
- **Test:** The scripts in `tests/bugs`.
- **Cost:** None.
