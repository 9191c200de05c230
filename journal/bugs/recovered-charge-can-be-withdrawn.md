# A recovered charge could be withdrawn before the peer had captured it

- **Found by:** Review of the fix of [withdrawal-ignores-swap-at-client](withdrawal-ignores-swap-at-client.md).
- **Showed as:** In the engine's rig, a Fulfill was lost and its sender could not reach the hub. The customer was charged 20, and a withdrawal of more than the node's equity was paid.
- **Cause:** The lane's `owed` lacked the packet, so the hold counted as the node's own money until the hub showed the capture.
- **Fix:** What a peer says that it will capture beyond its due is left out, until the hub shows it. A peer says so on each connection, before the lane counts again.
- **Turned down:** Holding back every recovered charge until a loss shows. One that no peer claims could then never be withdrawn.
- **Test:** `income::a_recovered_charge_that_the_peer_has_yet_to_capture_cannot_be_withdrawn`.
- **Cost:** A small frame for each lane with earnings when a link opens. A liar can keep its own hold from counting, as it can by capturing it.
- **Fixed later:** [The 4 s before a peer says so](withdrawal-outruns-a-capture.md), and a peer of the second release, which says nothing.
