# A standby's machine that is put back lets a fenced primary confirm

- **Found by:** Review of 0873548 on three machines.
- **Shows as:** The standby takes over and confirms a credit. Its machine is put back, mirror and all. The old primary reaches it, and confirms again.
- **Cause:** The standby's word that no later run had served rested on its own disk, which went back with the mirror's.
- **Fix:** [Only mirrors vote](../voters.md), and a restarted one is refilled only after a poll.
- **Test:** The script of this name, and `machines.rs` in `crates/journal/tests/recovery`.
