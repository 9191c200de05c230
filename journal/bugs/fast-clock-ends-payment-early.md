# A restart with a fast clock ends pending payments early

**Still open.**

- **Found by:** Independent checking of a record under faults, as a lead.
- **Shows as:** They end before their timeout, with true results.
- **Cause:** A node cannot tell a fast clock from a long outage. See [clocks](../clocks.md).
- **Tried:** On paper only. Counting just the time for which the node ran would pay, after a day's outage, what its payer had given up. The time since boot tells the two apart, but not after a reboot
  or a takeover, which is when a clock jumps. A fix may exist: a mirror could say how long ago it took the last write. That changes the journal's protocol, and is not built.
- **Test:** `record/fast-clock-ends-payment-early`, which is expected to fail.
