# Reject stops at first while store is down

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** With the store down, `reject A B` never rejected B, which was then approved and paid.
- **Cause:** `Decision::run` stopped at the first error, and "in force, but not backed up" is one at every repeat.
- **Fix:** `approve` and `reject`, at a node or a hub, try every id and print every error. `requests/decision-stops-at-a-refused-id` shows it for a refusal.
- **Test:** `requests/reject-stops-at-first-while-store-is-down`.
- **Cost:** Where only some are refused, the exit code is 5, no longer 3.
