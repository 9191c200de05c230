# A peer that used one bundle id twice drained another peer's lane

- **Found by:** independent testing as a dishonest peer.
- **Showed as:** A worthless bundle expired at the relay before the next hop's Reject was back. A payment under the same id followed, the old Reject ended it, and the next hop fulfilled it all the same. The neighbour paid nothing, and a maker passed its position limit in the same way.
- **Cause:** An answer names only an id, the outgoing id follows from the peer's, and it was free again as soon as its flight ended.
- **Fix:** An id that the next hop may still answer is barred on that connection: after an expiry until a Reject comes, and after the Fulfill of a repeat, which can come twice. A probe's Fulfill, which is not kept, goes only on the connection that brought it. `resent` needed no change: a next hop that is left less than its margin answers only from memory.
- **Test:** `packets::a_next_hops_late_reject_does_not_end_a_later_bundle_with_the_same_id`, and the script in all its forms.
- **Cost:** A connection with 65,536 barred ids is closed and dialled again. No id changes, so an upgrade needs no drain.
