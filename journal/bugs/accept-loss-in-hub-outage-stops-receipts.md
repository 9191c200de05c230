# After `accept_loss` in a hub's outage, a node with whole books takes nothing in

**Still open.**

- **Found by:** Independent testing of the fixes to restores.
- **Shows as:** A node reboots with its mirrors while its hub is down, and starts with `accept_loss` as the guide says. It sends, but payments to it and over it get T04 until the hub answers. The second release carried them.
  With payments in flight, the relay ended 2 short in one of two runs, within its bound.
- **Cause:** It is what the fix of [re-added-peer-never-captured-after-accept](re-added-peer-never-captured-after-accept.md) costs: an accepting start counts no inward credit until the hub has shown it.
- **Why it stays:** The node [cannot tell whole books from old ones](reboot-in-hub-outage-stops-node.md) without its hub. Old ones would credit customers against credit that the lost books had used, which can never be captured. That loses money, and this only waits.
- **Not tried:** A second setting by which the operator says that no disk was put back.
- **Test:** `journal/accept-loss-in-hub-outage-stops-receipts`, which is expected to fail.
