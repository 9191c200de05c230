# A funded payout waited for ever, a cent short

- **Found by:** independent testing of settlement.
- **Showed as:** 99.99 at the hub for a payout of 100.00, beside 2,900 in live peers' holds. A payment failed in the same way.
- **Cause:** Each lane's part of what was lacking was rounded down, so nobody was asked for the last cent.
- **Fix:** Requests to release, and the credit that a refused bundle needs, are rounded up.
- **Test:** `funding/tests/endings.rs`, `lab/tests/engine/endings.rs`, and both scripts.
- **Cost:** None.
