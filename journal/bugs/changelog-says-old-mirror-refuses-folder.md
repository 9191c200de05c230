# The changelog said that an old mirror refuses a folder of the new version

- **Found by:** independent testing of the operator's tools.
- **Showed as:** A mirror of the second release opened one.
- **Cause:** Only the records of nodes and hubs changed. A mirror stores them sealed, in blocks of the same version.
- **Fix:** The changelog and the guide now say so. No harm was found: after 3,000 payments, a node and a hub were restored from old mirrors on such folders, paid 1,000 more, and were restored again from new ones, with the right balances and every payment in the history. The old node and hub did refuse their folders.
- **Test:** None: the program did not change.
- **Cost:** None.
