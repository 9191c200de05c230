# For a day after a restore, a rejected payment is called a try that a restore held back

**Open.**

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** For a day after a restore, a rejected payment reads as a try that the restore held back, with the advice to try again.
- **Cause:** The node asks the receiver about each rejected order, and that question's row hides the rejection.
- **Test:** `restores/rejection-after-restore-is-called-a-lost-try`, which is expected to fail.
