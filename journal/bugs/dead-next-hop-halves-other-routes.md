# A next hop that died halved its sender's whole payments to other nodes

- **Found by:** Independent checking of a record under faults.
- **Showed as:** With 400 in doubt, whole payments of over 250 to a live node got T04 for as long as the dead one was down.
- **Cause:** Rule 6 made it. The hold gave way only so far as to keep half of `cap_in` for relaying, and a doubt is not judged while its next hop is down.
- **Fix:** The hold gives way by the whole charge, until it is no larger than the room.
- **Test:** The script, and `blame::a_next_hop_that_dies_with_packets_leaves_the_whole_cap_for_other_routes`.
- **Cost:** A charged lane carries less towards its peer: a hold of 600 in place of 850 in this case. A crash's ceilings still come out of the cap, so they narrow it by up to half while a next hop of theirs stays down.
