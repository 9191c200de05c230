# A cancel ended a lost local payment that named no quote

- **Found by:** A lead of the [sixth check of a record](../record-check-6.md).
- **Showed as:** A swap was pending in the backup, and completed in the lost window. Its customer saw it pending, and cancelled it. It failed, left the list, and the shop had nothing.
- **Cause:** As with [a quoted one](cancel-ends-undecided-local-repeat.md), the cancel was taken for a repeat of one that had come in time.
- **Test:** `restores/cancel-ends-inherited-local-payment`, which is expected to fail.
