# An upgraded node fetched no old rows back, though the changelog said so

- **Found by:** Independent testing of the fixes to hubs and stores.
- **Showed as:** A minute after the upgrade none of 63 MB was on the disk, and they were lost with the store.
- **Cause:** [An earlier fix](upgraded-node-never-remakes-rows.md) counted on `bring_rows`, which fetches only what a restore has left out. Its author wrote the promise without trying it.
- **Fix:** While the store has archive that no disk has, the dropped rows are copied back from it.
- **Test:** `stores/upgraded-node-fetches-no-rows-back`.
- **Cost:** That much disk, until `restore --whole-history`.
