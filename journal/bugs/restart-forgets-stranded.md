# A restart forgot that a hold was stranded

- **Found by:** a review of what the journal admitted, shown by independent testing.
- **Showed as:** A withdrawal that had been refused was paid after a restart, out of a customer's money.
- **Cause:** Ignored requests to release were only in memory.
- **Fix:** The lane's counters journal what the peer withholds.
- **Test:** `funding/tests/own_money.rs`, and the script.
- **Cost:** A field in the stored counters.
