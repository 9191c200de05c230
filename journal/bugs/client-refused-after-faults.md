# An ILP client's packets all went by a lane that refused them

- **Found by:** The long checker, upgrading from the first release, with seed 2030 for 300 s at a rate of 50.
- **Showed as:** All 451 packets from one node's client to another's got T04 for 120 s, though payments between the two completed. The run's folders showed it again at every start.
- **Cause:** The cheapest relay thought that it had credit at the last node, which refused. A client's packet kept off only the lane that leaves the node that refuses, and the last has none. It did so for 2 s at most, which is no help to a slow client either.
- **Fix:** A Reject does not say which lane was at fault, so the account remembers the whole path, for that destination. It prefers others for as long again as that path has only refused, up to 30 s. The checker now records who made a Reject, and its message.
- **Test:** `connectors/client-refused-after-faults`, and `exits::packets_go_round_a_path_that_stays_full_wherever_it_is_refused_and_however_slowly_they_come`.
- **Cost:** While a receiver refuses everything, some packets try dearer paths, and one can go that way as it comes back. A client that sends less than once in 30 s to one address stays on the cheapest path.
- **Not taken:** Keeping off the lanes on both sides of the node that refuses. One of them is often on the only good path.
- **Tried:** One memory for all destinations at a last node. A receiver that was away then put packets for the others on dearer paths.
