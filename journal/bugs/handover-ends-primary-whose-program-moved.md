# A primary whose program was gone exited at a handover

- **Found by:** Independent testing of the journal.
- **Showed as:** The node was left with no standby.
- **Cause:** A process starts again by the path that it was started by, so that it takes up an upgrade.
- **Fix:** If that path cannot be run, it runs the program that it has. The same holds after a fence and after damage to the index. The next time it tries the path again.
- **Test:** `operations/handover-ends-primary-whose-program-moved`.
- **Cost:** None.
