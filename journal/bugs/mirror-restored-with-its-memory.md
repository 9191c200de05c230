# A mirror that is put back with its memory can lose commits at a takeover

**Still open.**

- **Found by:** Review of the manual's caveats.
- **Would show as:** A commit is on the primary's disk and one mirror. That mirror is put back to a snapshot of its running machine, and the standby takes over without the commit. Only one copy was old.
- **Cause:** A mirror counts as a [witness](../../docs/internals/journal.md#witnesses) until it restarts, and this one never did.
- **Why it stays:** [No rule can tell](../copies.md#what-no-rule-can-do).
- **Way round:** Start a mirror empty, never from a snapshot.
- **Test:** None. It was found by reading, and has not been shown on real processes.
