# `backup set` refused a node that runs as root on another's key

- **Found by:** Independent testing of the fixes to hubs and stores.
- **Showed as:** Exit 1, in a layout that containers often have.
- **Cause:** [An earlier fix](backup-set-as-root-locks-the-store.md) took the key's owner for the process's user.
- **Fix:** It goes by the owner of `data/lock`, which the process has made.
- **Test:** `stores/backup-set-refuses-the-nodes-own-user`.
- **Cost:** None.
