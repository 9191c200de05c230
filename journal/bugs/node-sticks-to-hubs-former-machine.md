# A node turned to its hub's former machine, and stayed there

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** After a restart it dialled an address that `join` had replaced, found a stale copy of the hub there, and had no hub.
- **Cause:** The fix of [restored-node-cannot-learn-hubs-address](restored-node-cannot-learn-hubs-address.md) dialled the config's address at every start.
- **Fix:** It is dialled only by a start that waits for that hub, and only if the journal has not seen it in the config before.
- **Test:** `operations/node-sticks-to-hubs-former-machine`.
- **Cost:** None.
