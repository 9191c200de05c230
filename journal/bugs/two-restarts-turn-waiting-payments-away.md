# Two restarts turned waiting payments away

- **Found by:** Independent testing of the fixes for load.
- **Showed as:** 229 of 299 payments got `busy` when a relay restarted just after the receiver.
- **Cause:** Any silence while a backlog drained counted as a crawl.
- **Fix:** A silence is a crawl only once an answer ends it, and no hop has said that the way is down.
- **Test:** `peers/two-restarts-turn-waiting-payments-away`.
- **Cost:** A crawl is noticed one answer later.
