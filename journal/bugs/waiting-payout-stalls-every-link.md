# A payout that could not be paid took the whole hub balance

- **Found by:** independent testing of settlement.
- **Showed as:** Every lane ran dry beside 9,000 at the hub.
- **Cause:** Money was set aside for any waiting payout, and never given back.
- **Fix:** Each plan sets money aside only for payouts that the reachable money covers, and half of recent deposits for the oldest other one. That replaced the count of what had passed it.
- **Test:** `funding/tests/endings.rs`, and the script.
- **Cost:** If deposits stop for 10 s, a payout beyond the node's means loses what it had saved.
