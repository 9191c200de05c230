# The changelog still told a hub's clerk to match withdrawals by `key`

- **Found by:** Independent testing of the fixes to hubs and stores.
- **Showed as:** A clerk who followed it left a member unpaid, as in [the bug before it](two-members-withdrawals-share-a-key.md).
- **Cause:** That fix came before its upgrade step.
- **Fix:** The step names `fingerprint`.
- **Test:** `hubs/two-members-withdrawals-share-a-key`, whose clerk follows it.
- **Cost:** None.
