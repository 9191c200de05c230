# One next hop could shut an honest peer's other routes

- **Found by:** Independent testing of the fixes to the bound and to clocks.
- **Showed as:** It answered 300 late, so the peer was blamed. It then kept 250 in flight, and all the peer's other payments got T04.
- **Cause:** Rule 6 made it. A charged lane's whole room was half its `cap_in`, and one pair could take all of that. The peer's own shares go by the cap, so they did not help.
- **Fix:** Where charges have narrowed the room, every pair leaves part of it to the others: a largest packet, where two fit.
- **Test:** The script, and `blame::one_next_hop_cannot_fill_the_room_that_a_blamed_peer_has_left`.
- **Cost:** Once charges leave less than the cap, one route carries up to a largest packet less at once: 250 of 350 at default limits, with 800 blamed.
