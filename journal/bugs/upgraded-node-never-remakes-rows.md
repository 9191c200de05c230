# An upgraded node lost even new history with its store

- **Found by:** Independent testing of the fixes to stores.
- **Showed as:** After retention on 7ee4699c, an upgrade and a lost store, payments from after the upgrade got 503.
- **Cause:** Rows can be made again only of a whole archive, yet they went on leaving the disk.
- **Fix:** While the disks lack some of the archive, no row counts as old. So none leaves, and those that had left are fetched back.
- **Test:** `stores/upgraded-node-never-remakes-rows`.
- **Cost:** Such a node's retention frees no disk until `restore --whole-history`.
