# A restart with a fast clock ends pending payments early

**Open.**

- **Found by:** Independent checking of a record under faults, as a lead.
- **Shows as:** They end before their timeout, with true results.
- **Cause:** A node cannot tell a fast clock from a long outage. See [clocks](../clocks.md).
- **Tried:** Three prototypes, each on real nodes with the script's payment. All three complete it, and each fails elsewhere.
  1. Every timeout begins anew at a start. A payment with a timeout of 8 s then sent its second half after an outage of 15 s with a right clock.
  2. Each start writes to a file when the machine booted, by the wall clock. The next start takes the change in that as a step of the clock, and leaves it out of each payment's age.
     A second restart ended the payment early again, since the file then had the new clock and the payment's date the old one.
  3. The same, but the file keeps its first reading. That survives the second restart. But a payment that was accepted after the step is forgiven it too, and was sent after its timeout.

  The last two also ended the payment early once the file was removed, which stood for a reboot or a takeover. That is when a clock jumps.
- **Not tried:** Journalling the time since boot with each payment, which changes a stored layout and still misses reboots. A mirror could say how long ago it took the last write, which changes the journal's protocol.
- **What is shown:** After a reboot, an hour's outage and a clock an hour ahead look alike and need opposite answers. The script restarts only the process, and there the time since boot could tell them apart.
- **Test:** `payments/fast-clock-ends-payment-early --strict`, which is expected to fail. The plain form bounds the harm, and must hold.
