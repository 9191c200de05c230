# A cancelled remittance to the node's own bureau was paid out after a restore

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** The cancel exited with 0, and a restore lost it. Its repeat before the finish got exit 4, and a clerk then took the remittance. After `backup off` the money had come back and been spent too, so 40 left for a customer who had 20. A bureau's `remittance return` went the same way.
- **Cause:** Another node's books keep the signed `cancelled`, but here the sender's were lost too. The repeat was not noted, and the hubs counted no return to the same node.
- **Fix:** The hubs count every return. A cancel or return of a remittance from this node is journalled during the restore, and carried out at the finish. If a clerk has asked for it too, or a return may be missing, it becomes a review instead, and the note is dropped.
- **Not built:** Holding the cancel's answer for the backup, as a local `take` is held. Until the store has the cancel, or a hub has counted its return, no money moves. So a cancel that is lost and never repeated leaves a remittance that is paid once, though its sender had read `returning`. Cancelling at once during the restore was only argued: it would refuse a lost `take` that is repeated later.
- **Afterwards:** The fix let [a refused return undo a take](refused-return-undoes-a-confirmed-take.md), and missed [a remittance that was itself lost](lost-local-remittance-loses-its-cancel.md).
- **Test:** `restores/cancelled-local-remittance-is-paid-out` and `local-remittance-asked-back-during-restore`.
- **Cost:** A new record in the unreleased format. Once a node has had a backup, a return to itself waits for a hub's count, and for a hub if the store is down or off too. If a restore loses one, the operator must run `restore --all-repeated`.
