# A loss on a removed peer's lane could not be written off

- **Found by:** Review of write-offs.
- **Showed as:** A relay lost 450 to its next hop, and removed that peer. `tallow books` showed the money as stranded, and `peer write-off` said that there was no such peer.
- **Cause:** `write_off` found the lane by the name of a peer in the settings, and a removed peer has none.
- **Fix:** A removal leaves the peer's key in the history under its name, and a write-off looks there if no peer has the name now.
- **Test:** The script, and `operator::a_removed_peers_loss_is_written_off_under_the_name_that_it_had`.
- **Cost:** One row for each removal. A peer that an earlier version removed, or whose name has since gone to another, must still be added again first.
