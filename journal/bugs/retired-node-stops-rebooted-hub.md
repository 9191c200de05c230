# A retired node stopped a hub at each reboot

- **Found by:** Independent testing of hubs.
- **Showed as:** Once one node has been retired as the guide says, every reboot of a default hub stops all its members' payouts until the operator vouches: 2 of 2 reboots.
- **Cause:** Nothing took a member off the roll call.
- **Fix:** `vouch` strikes off the absent members whose accounts are empty, and `ledger strike-off` any other. A member that calls is on the roll again.
- **Test:** `tests/bugs/hubs/retired-node-stops-rebooted-hub.py`.
- **Cost:** Without `strike-off`, the first reboot still needs `vouch`: an empty account in a snapshot may have had money since.
