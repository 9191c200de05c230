# After a short pause, a rare refusal kept a corridor at a quarter of its load

- **Found by:** Independent testing of recent fixes.
- **Showed as:** With the relays' mirrors 70 ms away and one payment in 200 to a missing account, a pause of 1.5 s cut 100 payments a second to 25 for half a minute.
- **Cause:** [The watch for queues](short-of-cores-recovers-late.md) timed every answer. A refusal waits for no commit, so it became the fastest round trip, and every delivery looked late.
- **Fix:** Only Fulfills are timed.
- **Test:** `payments/quick-refusal-pins-window`.
- **Cost:** None.
