# A start with a fast clock ends pending payments early

**Fixed for a restart. Open after a reboot, or a takeover on another machine.**

- **Found by:** Independent checking of a record under faults, as a lead.
- **Shows as:** They end before their timeout, with true results.
- **Cause:** A node cannot tell a fast clock from a long outage. See [clocks](../clocks.md).
- **Tried first:** Three prototypes, each on real nodes with the script's payment. All three complete it, and each fails elsewhere.
  1. Every timeout begins anew at a start. A payment with a timeout of 8 s then sent its second half after an outage of 15 s with a right clock.
  2. Each start writes to a file when the machine booted, by the wall clock. The next start takes the change in that as a step of the clock, and leaves it out of each payment's age.
     A second restart ended the payment early again, since the file then had the new clock and the payment's date the old one.
  3. The same, but the file keeps its first reading. That survives the second restart. But a payment that was accepted after the step is forgiven it too, and was sent after its timeout.

  The last two also ended the payment early once the file was removed, which stood for a reboot or a takeover. That is when a clock jumps.
- **Fix:** Each payment's record has its deadline as a time since boot, with the boot's id. A start in the same boot goes by that, so a clock that is behind no longer sends a payment after its timeout either. A piece that arrives never shortens an atomic payment's time.
- **Cost:** About 17 bytes in each record of a pending payment, and none in the history. Time for which a hypervisor stops the machine's clocks is not counted, as in a process that keeps running.
- **Why the rest stays open:** After a reboot, an hour's outage and a clock an hour ahead look alike and need opposite answers.
- **Not tried:** A mirror could say how long ago it took the last write, which changes the journal's protocol.
- **Test:** `payments/fast-clock-ends-payment-early --strict`, and `payments/restart-keeps-a-payments-time` for the histories that broke the prototypes. Its form `--rebooted` is expected to fail.
