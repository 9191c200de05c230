# A restored node gave new events the ids of lost ones

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** About 1 in 200 receipts after a restore came under an id that the webhook had seen, so a backend skipped it. A lost cursor could be accepted too.
- **Cause:** An id or cursor was only the veiled offset of a row, and new rows end where lost ones did.
- **Fix:** The first row of restored books is a *seam* (`store/seams.rs`). Places after it leap to a number that follows from the clock, so two restores of one backup differ too. Earlier ids stay. The cursors of history, statements and transactions take the same way. Approvals' ids, notices, warnings' keys, snapshots and announcements already follow the clock.
- **Test:** `restores/restored-node-reuses-event-ids`, `restores/lost-cursor-skips-new-events`, and the test in `seams.rs`.
- **Cost:** Each page looks the seams up once, and each batch of events twice.
- **Left:** A restore by 7ee4699c has no seam. Two restores of one backup share numbers if the second one's clock is behind the first's by the time between them, or both are behind an earlier restore's.
