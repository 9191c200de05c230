# One next hop can shut an honest peer's other routes

**Still open.**

- **Found by:** Independent testing of the fixes to the bound and to clocks.
- **Shows as:** It answers 300 late, so the peer is blamed. It then keeps 250 in flight, and all the peer's other payments get T04.
- **Cause:** Rule 6 made it. A charged lane's whole room is half its `cap_in`, and one pair may take all of that.
- **Tried:** Nothing yet. A pair could take at most seven eighths of the room that the others leave.
- **Test:** `peers/one-next-hop-fills-the-spared-room`, which is expected to fail.
