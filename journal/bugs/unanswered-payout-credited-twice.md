# A payout that was lost before its answer came was credited twice

- **Found by:** independent testing of the fix that lets nodes rejoin a hub. That fix made it.
- **Showed as:** One payout of 400 gave its payee's customer 800.
- **Cause:** The payer sent it again, the hub had forgotten its key, and the payee knew a deposit only by its line.
- **Fix:** A deposit's row is stored under its sender and key. After an accepted loss, one that is there already is not credited again.
- **Test:** `funding/tests/restores.rs`, and the script.
- **Cost:** Deposits from before the upgrade, and dust that was added up, are not recognised.
