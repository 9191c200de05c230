# A node whose mirrors had gone back to earlier addresses could not start

- **Found by:** Independent testing of the fix of [moved-mirror-stops-takeover](moved-mirror-stops-takeover.md), which brought it.
- **Showed as:** It waited for its mirrors, though its config was right, and no command helped.
- **Cause:** A config's address that the journal lists as vacated was not dialled at all.
- **Fix:** It is dialled beside the journal's, and the one at which the mirror answers is used.
- **Test:** `operations/mirrors-cannot-move-back`.
- **Cost:** Until `mirrors save`, the old address gets a call now and then.
