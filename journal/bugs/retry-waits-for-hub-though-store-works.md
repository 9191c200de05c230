# A retry waited for a hub though the store worked

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A hub rebooted and took no orders. A plain payment went at once, but a row's retry ran out of time.
- **Cause:** The store stood in only for hubs that were down, and this one was up and refused each batch.
- **Fix:** For the count, a hub that has refused the last batch is as good as down.
- **Test:** `tests/bugs/restores/retry-waits-for-hub-though-store-works.py`.
