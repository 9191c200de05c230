# A neighbour that answered F02 kept a node's ILP clients from a destination

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** It announced the cheapest route, and 200 of 200 packets got F02 while an honest relay was up.
- **Cause:** No final Reject of a client's packet was reported to the routes, since a receiver turns probes away.
- **Fix:** One that a relay made counts at once, unless it is about the packet's size or time. A liar can name any code and distance, so after 32 in a row on one path the account that got them prefers other paths (see `rejected-packets-raise-others-fees`).
- **Tried:** Sharing that blame over the whole path. Nearly all of it fell on the receiver, and the liar kept its place.
- **Test:** The script, and `exits::packets_go_round_a_relay_that_only_rejects_them_whatever_it_says`.
- **Cost:** While a receiver turns everything away, its packets try other routes too. A relay that delivers one packet in 32 keeps its place.
