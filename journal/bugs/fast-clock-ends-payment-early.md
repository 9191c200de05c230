# A restart with a fast clock ends pending payments early

**Still open.**

- **Found by:** Independent checking of a record under faults, as a lead.
- **Shows as:** They end before their timeout, with true results.
- **Cause:** A node cannot tell a fast clock from a long outage. See [clocks](../clocks.md).
- **Tried:** Nothing.
- **Test:** `record/fast-clock-ends-payment-early`, which is expected to fail.
