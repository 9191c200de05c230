# An ILP client took its balance from its node at each crash, and kept it

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** It paid in 400, and had 1,200 after two kills. The loss showed only on an honest peer's lane.
- **Cause:** A client's packet that left on a lane was in memory only, and a client sends nothing again. So nobody asked the next hop for the Fulfill that it had kept.
- **Fix:** The packet is journalled before it leaves. The next run keeps its amount reserved, asks the next hop for 15 s, and charges the account if it was fulfilled. A Reject waits until the record has ended.
- **Turned down:** Blame, as for a peer. It would freeze honest customers' money after every crash. Not waiting for the record, since a client that sends without pause always has its balance in the last commit.
- **Test:** The script, and `packets::a_client_pays_for_just_the_packets_that_were_fulfilled_while_its_node_was_down`.
- **Cost:** One more commit before a client's packet leaves, and one before its Reject. Longer outages are in `client-keeps-what-a-long-outage-lost`.
