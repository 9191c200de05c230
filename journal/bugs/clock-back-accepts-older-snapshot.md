# A clock set back across a crash let an older snapshot in

- **Found by:** Independent testing of cases that the journal admitted.
- **Showed as:** A quote by a lower sequence number than one passed on before the crash.
- **Cause:** Numbers behind the clock were journalled lazily, and the clock at the start stood in for what a crash lost.
- **Fix:** Every number is on disk before its snapshot is used or passed on.
- **Test:** `a_clock_that_is_set_back_across_a_crash_passes_no_lower_sequence`.
- **Cost:** One commit for each new snapshot, at each node on its way.
