# Inherited local payment failed for good

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** A swap to the same node that was pending in the backup, and completed in the lost window, was `failed` for good after the restore.
- **Cause:** It only asked its receiver, whose receipt was lost with it.
- **Failed attempt:** It went on if it was repeated, and [a cancelled swap was paid](cancelled-local-swap-is-paid-after-restore.md).
- **Fix:** It stays pending. If it is repeated before the finish, `restore --undecided` lists it: `--charge` makes it again, and `--send` fails it. If nobody repeats it, it fails at the finish.
- **Test:** `restores/inherited-local-payment-waits-for-the-operator`, and `unrepeated-local-payment-is-not-sent`.
- **Cost:** Its amount stays reserved until then. It is made at today's price, unless [its line has figures](lost-local-swap-fails-at-a-worse-price.md). An atomic payment of which pieces had arrived still ends at once.
- **What stays open:** `restores/inherited-local-payment-fails-for-good` wants the repeat alone to complete it. In the cancelled swap's history the restored node has the same books and the same request, and must not. No rule can satisfy both scripts.
