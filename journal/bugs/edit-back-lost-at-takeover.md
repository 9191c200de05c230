# A hold that was raised and lowered again in both configs stayed high

- **Found by:** looking for siblings of [repeated-edit-lost-at-takeover](repeated-edit-lost-at-takeover.md).
- **Showed as:** Only the primary was reloaded for the raise. After the lowering and a takeover, the hold was still 2000.
- **Cause:** The standby's config was as it had been at its start, so it looked as if it had fallen behind.
- **Fix:** A standby notes each version of its config, reloaded or not.
- **Test:** The script in `tests/bugs`.
- **Cost:** It reads its config whenever that changes. One that is stopped throughout still sees no edit, and its log names the entry.
