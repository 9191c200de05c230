# A mark from a snapshot stopped the hub that had its latest data again

- **Found by:** independent testing of the fix to a hub's restore.
- **Showed as:** One node had dealt with the snapshot, and all were refused.
- **Cause:** A mark said how high its ledger was, and not whose history it belonged to.
- **Fix:** A mark names the start that its history rests on. One that began behind what this ledger had by then is the one that went back, and stops nothing.
- **Test:** `funding/tests/restores.rs`, and the script.
- **Cost:** That node stays out until the hub starts once with `accept_loss`.
