# After a relay's crash, one next hop could shut an honest peer's other routes

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** It kept its pair's ceiling of 250 from being judged, by leaving its lane out of `Lanes`, and then kept the other 250 in flight. The peer's other payments got T04.
- **Cause:** A crash's ceilings came out of `cap_in` with no room spared, since they are nearly always cleared within seconds. But the next hop decides when.
- **Fix:** Those still in doubt 30 s after a start are a charge like any other, for which the hold gives way.
- **Test:** The script, and `blame::a_ceiling_that_a_next_hop_keeps_from_being_judged_leaves_the_whole_cap_for_other_routes`.
- **Cost:** While a next hop stays down after a relay's crash, its senders are funded up to half a cap less.
