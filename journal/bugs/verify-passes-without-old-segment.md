# A lost segment was excused unasked

- **Found by:** Independent testing of retention.
- **Showed as:** With retention, when the store loses its first 8 MB of `history/`, no problem is raised and `backup verify` goes back to exit 0, though the whole history can no longer be restored.
- **Cause:** The journal recorded whatever gap a listing showed.
- **Fix:** The segment is stored again from the disk. If 7ee4699c had dropped it there, it is a problem until `--old-store-is-lost` is given to the running node.
- **Test:** `tests/bugs/stores/verify-passes-without-old-segment.py`.
- **Cost:** None.
