# A receiver's outage moved a client onto a path too thin for its packets

- **Found by:** Independent testing of the fix of [client-refused-after-faults](client-refused-after-faults.md), which caused it.
- **Showed as:** After a receiver had answered 429 for 15 s, 14 packets in a row got F08 from a path with a small hold.
- **Cause:** The best path was avoided for the receiver's T02s, and the other's F08s did not count against it.
- **Fix:** While a path is avoided, F08, R01 and R02 count against another as temporary Rejects do. When all are avoided the best is taken.
- **Test:** `connectors/outage-moves-client-to-thin-path`, and `exits::an_outage_does_not_leave_packets_on_a_path_too_thin_for_them`.
- **Cost:** None measured.
- **Not covered:** The thin path is still tried, ever more rarely. So some packets get F08 during the outage (4 of 12 in the script), and one or two can as it ends.
