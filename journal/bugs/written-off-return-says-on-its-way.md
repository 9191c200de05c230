# A return that was written off whole said that it was on its way

- **Found by:** Independent testing of the latest fixes.
- **Showed as:** `tallow review return` exited with 4 and asked to be run again, which changed nothing. One that was in doubt or charged said the same.
- **Cause:** The command took an abandoned try for one that may still end.
- **Fix:** The review's state decides first. An abandoned try gives the command that settles it while something is in doubt, and then says that it was written off.
- **Test:** `business/written-off-return-says-on-its-way`, which also runs that command.
- **Cost:** None.
