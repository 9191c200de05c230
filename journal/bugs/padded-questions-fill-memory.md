# A relay kept the padding of each repeat that it asked about

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** In the 15 s after a restart, 2,540 bundles of a millionth made a relay grow by 632 MiB.
- **Cause:** It kept the frame as it came, with the trailing bytes that a later release may add. No cap counts those.
- **Fix:** It keeps the frame as it understood it.
- **Test:** `peers/padded-questions-fill-memory`.
- **Cost:** None.
