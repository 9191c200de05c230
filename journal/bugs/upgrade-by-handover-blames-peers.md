# An upgrade from 0873548 by handover blamed an honest peer

- **Found by:** Independent testing of upgrades.
- **Showed as:** A loss of 5 on an honest lane, though nothing was lost.
- **Cause:** That release's handover can leave a ceiling on what is in flight, which was read as blame.
- **Fix:** [The same as after a crash](upgrade-after-crash-blames-honest-peer.md).
- **Test:** `flights/upgrade-by-handover-blames-peers`.
- **Cost:** None beyond that fix's.
