# A row with a long key is stopped, though its cancel says that it was taken back

- **Found by:** Independent testing of [the fix for a cancel during a retry](cancel-during-retry-is-paid.md), which brought it.
- **Showed as:** The row's key was over 120 bytes, and it had only ever waited. After a cancel of its second try, `--retry-failed` was refused. No money moved.
- **Cause:** A later try's key is shortened, so the node could not find the first try from it, and took the row for one that was sent. For the same reason a first try that had failed was not marked as cancelled.
- **Fix:** When a row's first try is made or rejected, the node keeps its whole key under the name that all its tries share.
- **Test:** `requests/long-keyed-row-is-stopped-though-told-taken-back`, and `requests/long-keyed-row-is-cancelled-as-a-short-one`.
- **Cost:** One small row for each key of over 111 bytes in a batch.
- **Limits:** A first try that 7ee4699c sent has no such row. A cancel of a later try stops its row, but does not mark that first try.
