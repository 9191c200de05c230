# A peer's restart shrank an honest sender's share of the lane for a minute

- **Found by:** Giving an eased test its five open packets again.
- **Showed as:** A relay crashed beside a dead next hop. A payment of 435 to a healthy node, sent 40 s later, failed at its own node with "the sender has used its share of the lane".
- **Cause:** A bundle that lingers shrinks its sender's share, to stop jamming. That was waived after the node's own restart, but not after its next hop's.
- **Fix:** It is waived too if that link has opened anew since the bundle began. Only the next hop can arrange that, and it can shut its own lane anyway.
- **Test:** `a_crash_beside_a_dead_next_hop_leaves_the_whole_cap_for_other_routes` in `crates/lab/tests/engine/blame.rs`.
- **Cost:** A jammer is not penalised for the bundles that it has out when a link breaks. With no break, bundles that wait for a dead node further on still shrink their sender's share, since they look just like a jam.
