# After the node's own crash, a withdrawal could outrun an old peer's capture

- **Found by:** Independent testing of the latest fixes.
- **Showed as:** A node with 50 of its own was down for 50 s with a payment of 100 in flight, which its peer of the second release had counted. It then withdrew 150, and 100 was `unbacked`.
- **Cause:** Only a bundle with no answer in time was [left out of the node's own money](withdrawal-outruns-a-capture.md). A repeat gets a Reject once the peer has forgotten its Fulfill, or is dropped if the link stays down.
- **Fix:** A payment's bundle of the last run is left out unless its repeat is fulfilled. What only seems lost since the start is not added to that, since it may be this very bundle.
- **Test:** The script, and `a_charge_that_is_recovered_after_a_crash_cannot_be_withdrawn` in `income`.
- **Cost:** As for an unanswered bundle: if a peer of the second release never counted it, that much cannot be withdrawn until the peer is upgraded or the lane is closed.
