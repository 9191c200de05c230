# With retention and a lost store, the advice led nowhere

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** `status` named `backup off`, whose refusal named a step that needs the store.
- **Cause:** The message assumed a store that works.
- **Fix:** It also names `backup set NEW --old-store-is-lost`.
- **Test:** `stores/backup-off-is-refused-with-retention`.
- **Cost:** None.
