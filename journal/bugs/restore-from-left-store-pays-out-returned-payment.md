# A restore from a left store paid out a payment that had gone back

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A receiver moved its store, returned a waiting payment, and was restored from the old store. Nothing warned, the payment was taken and paid out, and its sender had the money too.
- **Cause:** While there was a backup, the hubs did not count a return. So the old store's last point passed for the journal's last.
- **Fix:** That of [an old copy of the store](old-store-hides-a-return.md): the hubs count every return.
- **Tried:** Spending one exit number at each change of store was built, and passed these scripts. It was dropped: returns no longer need it, and a number that stands for no payment could mislead the rule that compares the missing exits with the waiting repeats.
- **Test:** `stores/restore-from-left-store-pays-out-returned-payment`, and `stores/left-store-hides-no-return` for other ways to move, and for a restore from the new store.
- **Cost:** None beyond that fix's.
- **Left:** By reading, a `take` after the move leaves no mark at the hubs. It lies in the lost window that `restore` prints, and must be repeated.
