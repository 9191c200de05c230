# After `backup off` and a new store, a standby goes back to the old one

**Open.** No fix has been tried.

- **Found by:** Independent testing of recent fixes.
- **Shows as:** If a store is changed by `backup off` and `backup set` at the primary alone, a takeover goes back to the old store with no problem shown, and a restore from the new one lacks what followed.
- **Cause:** `backup off` forgets [the stores that were left](takeover-goes-back-to-old-store.md).
- **Way round:** Run `backup set` at every instance, as the guide says.
- **Test:** `stores/off-and-set-goes-back-to-old-store`, which is expected to fail.
