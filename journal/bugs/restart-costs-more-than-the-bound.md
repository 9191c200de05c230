# At any stop of a relay, a neighbour with a bound of 20 took 430

- **Found by:** independent testing as a dishonest peer.
- **Showed as:** It kept 43 packets to itself in flight, fulfilled them once the relay had stopped, and did not send them again.
- **Cause:** `cap_in` defaulted to the sum of all the node's caps, and the bound left it out.
- **Fix:** It defaults to the lane's own cap, and the bound shows the larger of the two.
- **Test:** `thin_money::a_lane_takes_in_no_more_than_its_own_cap_unless_the_operator_says_otherwise`, and the script.
- **Cost:** A lane takes in less at once. A peer could still do this at each stop, which was [`crashes-add-up-past-the-bound`](crashes-add-up-past-the-bound.md).
