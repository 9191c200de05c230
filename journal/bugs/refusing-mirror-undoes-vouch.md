# A mirror that turned the node away cancelled `tallow vouch`

- **Found by:** Independent testing of the journal.
- **Showed as:** The command exited with 0, and the node went on waiting.
- **Cause:** Any new connection ended the operator's word, even one that closed with no report.
- **Fix:** Only a mirror's first report on a connection ends it.
- **Test:** `operations/refusing-mirror-undoes-vouch`.
- **Cost:** None.
