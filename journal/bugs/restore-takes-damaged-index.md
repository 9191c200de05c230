# A restore relied on a damaged index

- **Found by:** Independent testing of retention.
- **Showed as:** With 2 bytes wrong in one object under `index/`, `restore` exits with 0, and the node then gives 503 for its history and does not complete 1 to 5 of 60 new payments, with no problem in `status`.
- **Cause:** An edition counted as sound if it was listed, and was never scrubbed.
- **Fix:** A restore fetches the whole archive, and builds the index anew. If it must use the edition, it reads that first. The scrub covers `index/` and `rows/`, and a short object is damage.
- **Test:** `tests/bugs/stores/restore-takes-damaged-index.py`.
- **Cost:** After a restore the rows are stored again, beside the old ones.
