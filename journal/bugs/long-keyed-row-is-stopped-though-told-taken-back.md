# A row with a long key is stopped, though its cancel says that it was taken back

**Open.** No fix has been tried.

- **Found by:** Independent testing of [the fix for a cancel during a retry](cancel-during-retry-is-paid.md), which brought it.
- **Shows as:** The row's key is over 120 bytes, and it has only ever waited. After a cancel of its second try, `--retry-failed` is refused. No money moves.
- **Cause:** A later try's key is shortened, so the node cannot find the first try from it, and takes the row for one that was sent.
- **Test:** `requests/long-keyed-row-is-stopped-though-told-taken-back`, which is expected to fail.
