# A restart that lost nothing blamed an honest peer for an older loss of the relay's own

- **Found by:** Independent checking of a record under faults.
- **Showed as:** A pause made drift of a customer's payment of 100. After a later kill with nothing in flight, a peer's lane showed a loss of 100.01.
- **Cause:** Only a trial marked a loss as judged, and only relayed bundles begin one.
- **Fix:** A loss that shows with nothing in doubt counts as judged at once. That does not hold for a next hop that sends no `Capturing`: it may have hidden the loss from the last trial, and only the next one can stop a thief then.
- **Test:** `blame::a_restart_blames_nobody_for_an_older_loss_of_the_relays_own`, and the script.
- **Cost:** None. The part of such a loss that a busy lane hides from the hub's figures can still be blamed on the next doubts.
