# A payment of an old invoice stopped the receiver while its store was down

- **Found by:** Independent testing of [retention](../retention.md), before any release had it.
- **Cause:** A lookup said "on the disk" when it only needed a cold page of the index. A bundle waits for the disk, so it went on, and the read then led to the store and failed.
- **Fix:** Work that waits for the disk reads it first, and so learns where the row really is.
- **Test:** `journal/paying-an-old-invoice-stops-the-node`.
