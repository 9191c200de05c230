# A cancel ended a lost local payment that named no quote

- **Found by:** A lead of the [sixth check of a record](../record-check-6.md).
- **Showed as:** A swap was pending in the backup, and completed in the lost window. Its customer saw it pending, and cancelled it. It failed, left the list, and the shop had nothing.
- **Cause:** As with [a quoted one](cancel-ends-undecided-local-repeat.md), the cancel was taken for a repeat of one that had come in time.
- **Fix:** No payment to the same node that the lost books may have completed takes a cancel. A swap that is being tried during a restore stops, and is listed.
- **Test:** `restores/cancel-ends-inherited-local-payment`. Two scripts of cancelled swaps, and one of a listed row, wanted the cancel alone to end it, and now take the operator's steps too.
- **Cost:** Such a cancel gets 429, and the amount stays reserved until the finish, or the operator's `--send`.
