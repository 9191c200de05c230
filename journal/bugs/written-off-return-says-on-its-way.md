# A return that was written off whole says that it is on its way

**Still open.**

- **Found by:** independent testing of the latest fixes
- **Shows as:** `tallow review return` exits with 4 and asks to be run again, which changes nothing.
- **Cause:** The command takes the abandoned try for one that may still end.
- **Not tried:** The words for a part that was written off, whenever the last try has nothing left in doubt.
- **Test:** `business/written-off-return-says-on-its-way`, which is expected to fail.
