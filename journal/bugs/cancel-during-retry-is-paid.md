# Cancel during retry is paid

- **Found by:** Independent testing of clients.
- **Showed as:** `--retry-failed` had looked up a failed row. A cancel then said "Stopped" with exit 0, and the run paid the row's 100 USD.
- **Cause:** Only the command read the mark on a cancelled try. The node took the next try without looking, and cancelled an old try though a later one existed.
- **Fix:** A cancel records that its row is stopped, under a name that all tries share, and the node refuses a batch's new try of such a row. That binds the command of 7ee4699c too. A cancel of a failed, returned or rejected try acts on the row's latest. Questions about lost tries still pass, since they send nothing.
- **Test:** `requests/cancel-during-retry-is-paid`, `requests/cancel-of-any-try-stops-its-row`.
- **Cost:** One small row for each cancel. A remittance's row is stopped as soon as its receiver is asked, since it may come back before the answer. It stays stopped [if the receiver had taken it](too-late-cancel-stops-its-row.md). Cancels that 7ee4699c stored are enforced only by the command.
