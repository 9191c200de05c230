# A withdrawal could take a recovered charge before the peer had said that it would capture it

- **Found by:** Review of the manual's caveats.
- **Showed as:** A node with 50 of its own withdrew 150. Its peer then captured a packet of 100 whose Fulfill had come late, and that much was `unbacked`.
- **Cause:** The hold counted as the node's own money [until the peer said what it would capture](recovered-charge-can-be-withdrawn.md). That takes up to 4 s, and a peer of the second release never says.
- **Fix:** A payment's bundle that gets no answer in time is left out of the node's own money, and that is journalled. The node [asks the peer](stalled-next-hop-clears-blame.md) what it will capture, and then goes by the answer.
- **Test:** The script, and `a_recovered_charge_that_the_peer_has_not_told_of_cannot_be_withdrawn` in `income`. The test after it shows that the money comes back.
- **Cost:** A peer of the second release cannot be asked. If it never counted such a bundle, that much of its hold cannot be withdrawn or sold until it is upgraded, or the lane is closed.
