# A neighbour hides what it takes at a relay's crashes behind its own traffic

**Still open.**

- **Found by:** Independent testing of the fixes to the bound and to clocks.
- **Shows as:** With a bound of 20 it takes 6 at each of three crashes, and its hold of 10 as well. Its lane shows no loss.
- **Cause:** `judge` clears a doubt when `captured - owed` shows no loss, and what is fulfilled during a capture's round trip hides that much.
- **Tried:** Nothing yet. The doubt could be held against `owed` as it stood when the capture was asked for.
- **Test:** `peers/busy-lane-hides-crash-losses`, which is expected to fail.
