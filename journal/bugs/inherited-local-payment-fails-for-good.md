# Inherited local payment fails for good

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** A swap to the same node that was pending in the backup, and completed in the lost window, was `failed` for good after the restore.
- **Cause:** It only asked its receiver, whose receipt was lost with it.
- **Fix:** As a payout does, it stays pending, goes on if it is repeated, and fails at the finish otherwise. This was first dropped for fear of paying one that had been cancelled. But that was answered `failed`, and the guide has nobody repeat it.
- **Test:** `tests/bugs/restores/inherited-local-payment-fails-for-good.py`. Also `unrepeated-local-payment-is-not-sent.py`.
- **Cost:** Its amount stays reserved until the finish. An atomic payment of which pieces had arrived still ends at once.
- **Undone, so it is open:** The fear was right: [a cancelled swap was paid](cancelled-local-swap-is-paid-after-restore.md).
- **Why it stays open:** In one history the client repeats the order and it completes. In the other it repeats the order and then cancels. At the repeat the restored node has the same books and the same request, and the two scripts need opposite answers. `failed` is the one that moves no money. It could instead wait for the operator, as an outside payment does. That was not built.
