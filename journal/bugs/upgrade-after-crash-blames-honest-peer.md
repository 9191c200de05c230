# An upgrade from 0873548 after a crash blamed an honest peer

- **Found by:** Independent testing with a record of clients' requests.
- **Showed as:** A loss of 125 on an honest lane, though nothing was lost.
- **Cause:** That release stored only a ceiling on what it had in flight, and no ids. The ceiling was read as blame.
- **Fix:** It stays in doubt, and counts against the bound. When no old bundle can be counted any more, the relay asks the next hop for its total, with the frames that 0873548 used. The source is blamed only for what that total shows to be lost. If the lane is closed first, the hub's figure is used, as for overdue flights, and the node bears what that peer captures later.
  To drop the ceiling unasked would have let the source pass its bound. A next hop that understates its total and captures more does so within its own.
- **Test:** `flights/upgrade-after-crash-blames-honest-peer`, which also restarts the relay before and after the answer. Its forms have a real loss, a closed lane, and a next hop on 7ee4699c.
- **Cost:** One new record. The doubt lasts 15 s, or until a next hop on 7ee4699c is upgraded, since that gives no total. No write-off ends it meanwhile. What 7ee4699c has already stored as blame cannot be told from real blame, and needs a write-off.
