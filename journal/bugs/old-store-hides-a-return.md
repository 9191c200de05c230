# An old copy of the store hid a return

- **Found by:** Writing scripts for the limits in [Restores](../restores.md).
- **Showed as:** 20 went back to their sender. Their receiver was restored from an earlier copy of its store, and paid them out too.
- **Cause:** The hubs counted a return only after `backup off`.
- **Fix:** They count every return to another node. Books that lack one hold their waiting remittances for review.
- **Test:** `restores/old-store-hides-a-return`.
- **Cost:** At a node with a backup, a return waits for a round trip to a hub, if one takes orders.
