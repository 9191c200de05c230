# One false F08 cut an outside payment into specks

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** A payment of 50 ended `partial` with 0.003 sent in 300 packets, all by an honest relay that could have carried it at once.
- **Cause:** `fit_packet` took any limit that an F08 named, for every route and for good.
- **Fix:** A limit under a 256th of the largest refused packet sends the payment to other routes, twice. The largest of the three limits is then believed. Reimbursements go by the same rule.
- **Test:** `a_tiny_packet_limit_is_believed_only_if_no_other_route_does_better`, and `peers/false-f08-makes-dust-of-outside-payment`.
- **Cost:** Two more round trips where a connector really has so small a limit.
- **Tried first:** On paper, the floor that payments to Tallow addresses have. A connector's real limit can lie under any floor. The first test set a lane's `largest_packet`, which is announced, so no F08 was ever sent.
