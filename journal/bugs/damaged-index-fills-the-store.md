# One damaged object of the index filled the store

- **Found by:** Independent testing of the fixes to stores.
- **Showed as:** After one wrong bit under `index/`, an idle node stored all its recent rows again every 10 s. `rows/` grew from 59 to 596 MiB in nine editions, and went on.
- **Cause:** The scrub of editions, which came with an earlier fix, noted the part as spoilt, and nothing took that back. The next edition stored it under the same name, so that edition counted as lacking too.
- **Fix:** A part is no longer spoilt once it has been stored and read back.
- **Test:** `tests/bugs/stores/damaged-index-fills-the-store.py`.
- **Cost:** None. The edition that mends the damage still stores a second copy of the rows on the disk.
