# After `accept_loss` in a hub's outage, a node with whole books takes nothing in

**How it ended:** Open. It is [a wait](../voters.md), and `tallow status` says that the hub's answer ends it.

- **Found by:** Independent testing of the fixes to restores, and again by a second reading of the changed checks.
- **Shows as:** A node loses both mirrors' disks while its hub is down, and starts with `accept_loss`, as the guide of either release says. It sends, but payments to it and over it get T04 until the hub answers. The second release carried them.
- **Cause:** The one copy that is left may lack commits, so such a start [counts no inward credit](re-added-peer-never-captured-after-accept.md) until the hub has shown it.
- **Why it stayed:** On old books that credit may be spent, and the node would pay its customers for packets that it cannot capture. One copy cannot show that it is whole.
- **Mended in part:** A reboot that lost no disk [no longer needs `accept_loss`](vouched-books-wait-for-no-hub.md).
- **Not tried:** Keeping the credit if the operator gives `data/not-restored` as well, or if the copy ends in a clean stop. A backup can end in one too.
- **The two histories:** The folder is the latest, or it is a copy from before the peer spent its whole hold. A clean stop can end either, the mirrors are empty, and the hub is down. Only that peer knows which, and it gains by lying. One packet taken in the second is one that no hold pays for, and a paying peer must leave no debt. These were argued, not run.
- **What they do not show:** That the bound would be passed. Packets taken on trust could be counted against `cap_in`, which would keep the bound but for losses that the old books have forgotten. It would let a peer leave a debt of that much, and receipts would stop again once it was used.
- **Test:** `journal/accept-loss-in-hub-outage-stops-receipts --strict`, which is expected to fail. The plain form bounds the harm, and must hold.
