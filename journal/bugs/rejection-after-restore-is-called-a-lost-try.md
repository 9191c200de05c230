# For a day after a restore, a rejected payment is called a try that a restore held back

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** After a finished restore, the repeat of a rejected payment got 200 and `failed`, with the advice to try again.
- **Cause:** For a day the node asks the receiver about each rejected order, which may repeat a lost one. That question's row hid the rejection.
- **Fix:** The question has a cause of its own. Once it has found nothing, repeats and lookups get the rejection.
- **Test:** `restores/rejection-after-restore-is-called-a-lost-try`.
- **Cost:** None.
- **Limits:** The history lists the question as a failed payment. An order that waited during the restore, or while exits are missing, reads as before, since a repeat goes on from that row to the later tries.
