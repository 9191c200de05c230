# A hub that went back takes orders while every node that could prove it is down

**How it ended:** Fixed by [one quorum rule](../voters.md): a hub whose voters mostly share a machine waits for every node, or for `tallow vouch`.

- **Found by:** Review of the manual's caveats.
- **Shows as:** The hub waits for its nodes for up to 34 s, and then confirms a payout on the old data. The payer is shut out of the latest data until the hub starts with `accept_loss`. It then sends the payout again, and lists what else is missing.
- **Cause:** Only a node's mark shows that the data is old.
- **Why no rule can fix it:** Take a hub that had a power cut with one node gone for good, and one that was put back to a snapshot of that moment, after which only that node dealt with it. Their three disks and all that they hear are the same.
  To refuse orders in the second is to refuse them for ever in the first, so any member could stop a hub at each power cut by staying away. To wait for one node or for most does not help, since the others may know nothing.
- **Test:** `settlement/hub-goes-on-with-old-data`.
