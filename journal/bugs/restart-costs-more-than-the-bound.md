# At any stop of a relay, a neighbour with a bound of 20 took 430

- **Found by:** independent testing as a dishonest peer.
- **Showed as:** It kept 43 packets to itself in flight, fulfilled them once the relay had stopped, and did not send them again.
- **Cause:** `cap_in` defaulted to the sum of all the node's caps, and the bound left it out.
- **Fix:** It defaults to the lane's own cap, and the bound shows the larger of the two.
- **Test:** `thin_money::a_lane_takes_in_no_more_than_its_own_cap_unless_the_operator_says_otherwise`, and the script.
- **Cost:** A lane takes in less at once. A peer can still do this at each stop, and the drift shows on the next lane: no blame is kept.

## The rest of the rule, neither built nor checked

What still holds only per mishap: a peer loses a relay at most `cap_in` at each crash or late burst, but it can repeat that, and the loss shows on the honest next lane (bounded by that lane's H + C).
1. **Late Fulfills.** `Link::bar` already keeps each expired id until it is answered. Keep with it (upstream lane, taken, fingerprint). While barred, `taken` stays in the upstream lane's `flying_in`, so it counts against `cap_in` and the peer's credit; for at most 15 s more, or a silent next hop would shut that lane. A Fulfill with good preimages then journals `Blamed(upstream lane, downstream lane, taken)`.
2. **Admission** compares blame by *pair* of lanes with the upstream lane's bound: a pair at half the bound takes no more (T04), and a lane whose pairs sum to its bound relays nothing (it may still pay this node's own accounts, which are settled at once). One dishonest next hop thus shuts only routes through itself; two can shut an honest upstream lane until a write-off. Decide whether that is acceptable. Blame must decay or be written off, since honest pauses of over 500 ms also make late Fulfills: proposal, forgive 1 ppm x fee income of the pair.
3. **Crashes.** Journal (Urgency::Soon, ahead of use, in steps of cap_in/4) a ceiling of each pair's value in flight. After a start, wait out the 15 s of re-sends; then take the *growth of `loss`* that the hub shows on each downstream lane, and share it among the pairs into that lane whose ceiling was not zero, each up to its ceiling less what it sent again. A restart under honest load adds nothing, since honest peers re-send. Weak point: a dishonest next hop can capture to make loss and so blame honest upstream pairs (only its own pairs, by 2).
4. Show `blamed` in LaneView and `exposure`; a write-off clears it. Model with holds and re-sends before building.
