# A mirror that is put back with its memory can lose commits at a takeover

**How it ended:** Fixed by [one quorum rule](../voters.md): a mirror that has lost 2 s of the journal's time is no witness.

- **Found by:** Review of the manual's caveats.
- **Shows as:** A commit is on the primary's disk and one mirror. That mirror is put back to a snapshot of its running machine, and the standby takes over without the commit. Only one copy was old.
  A hub that has heard of the commit halts the standby.
- **Cause:** A mirror counts as a [witness](../../docs/internals/journal.md#witnesses) until it restarts, and this one never did.
- **Fixed in part:** [A standby that has seen the mirror further on](standby-trusts-mirror-that-went-back.md) now waits. It asks each second. What is left needs a standby that was down or cut off since the snapshot, or a snapshot from the last second.
- **Why it stayed:** Take a second run in which the mirror's machine is only paused at the moment of the snapshot, and nothing more is confirmed before the primary is lost. The standby and both mirrors are then the same in both runs.
  A rule that waits in the first, such as one that takes a jump of the mirror's clock for a restart, also waits in the second, where a takeover is promised and the last primary may never return.
- **Way round:** Start a mirror empty, never from a snapshot.
- **Test:** `journal/mirror-restored-with-its-memory`.
