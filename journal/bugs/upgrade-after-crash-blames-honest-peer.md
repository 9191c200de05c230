# An upgrade from 0873548 after a crash blames an honest peer

**Open.**

- **Found by:** Independent testing with a record of clients' requests.
- **Shows as:** A loss of 125 on an honest lane, though nothing was lost.
- **Cause:** That release stored only a ceiling on what it had in flight, and no ids. `replay_stake` reads the ceiling as blame.
- **Why it is not fixed:** Nobody can be asked about such bundles. To drop the ceiling would let that peer pass its bound by as much, if they were lost. To judge it needs the old release's trials again. An upgrade from 7ee4699c is not affected, and a write-off clears the figure.
- **Test:** `flights/upgrade-after-crash-blames-honest-peer`, which is expected to fail.
