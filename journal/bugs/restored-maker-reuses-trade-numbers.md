# A restored maker numbered trades twice

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A desk that asked for the trades after its last missed as many as the restore had lost.
- **Cause:** The counter went back with the books.
- **Fix:** It leaps at the [seam](restored-node-reuses-event-ids.md), and pages step over the gap. Sums that were open in the backup are listed first, under the next old numbers, as the lost books will have listed them.
- **Test:** `restores/restored-maker-reuses-trade-numbers`.
- **Cost:** A restore leaves a gap, after which numbers have 16 digits. The node cannot know how many were lost, so it must leave one or use some twice.
