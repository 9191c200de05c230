# A cancel that came too late stops its row unseen

- **Found by:** Independent testing of clients. [The fix that brought it](cancel-during-retry-is-paid.md) had listed it as a cost.
- **Showed as:** A cancel found a remittance's receiver away, and its repeat was refused as too late. The bureau later returned the money. The payroll advised `--retry-failed`, a dry run counted the row as due, and the node refused it. No money moved.
- **Cause:** The node stops a row as soon as it asks the receiver, since the money may come back before the answer. It did not mark the payment then, and the command sees only that mark.
- **Fix:** One step stops the row and marks the payment, so the advice, the dry run and the retry agree. Freeing the row once the receiver says `taken` was considered and not built: its payer has asked that it not be paid.
- **Test:** `requests/too-late-cancel-stops-its-row`, and `requests/cancel-says-whether-its-row-is-stopped` with a crash.
- **Cost:** The payment's row is written once more, with no event. A remittance that was paid out may have `cancelled`, as a plain payment that arrived may. Such a row needs a new key if it comes back, while one whose sender had already heard `taken` does not.
