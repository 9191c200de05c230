# A standby that reaches no mirror keeps `not-restored`, and later serves old books

**How it ended:** Fixed by [one quorum rule](../voters.md): `tallow vouch` replaces the file, and counts only for the wait that it ends. No fix has been tried: it was found too shortly before the release to test one.

- **Found by:** Independent testing of [the earlier fix](standby-keeps-not-restored.md), which is incomplete.
- **Shows as:** A standby is started with the file while it is cut off from the mirrors. The primary confirms a credit, is put back to a snapshot with its mirrors while the hub is down, and dies. The standby is let through, and serves a balance of 100 where 150 was confirmed.
- **Cause:** A standby drops the operator's word only when it sees that another instance has the journal. One that is cut off never sees that.
- **Possible fixes:** A time limit on the word only narrows the case, and can void it at a slow start. To take the file only while the node waits for a hub would close it, but an instance could then no longer be given the file for its next start.
- **Test:** `journal/cut-off-standby-keeps-not-restored`.
