# A receiver that took both copies cost the customer twice

- **Found by:** Reading the design of [second copies](../late-pieces.md), before any release had them.
- **Showed as:** The account paid up to twice the payment's amount, and the payment did not say so. Each fresh key could do that once more, so nothing limited the sum.
- **Fix:** The node bears the second Fulfill, within `copy_limits`. What is lost is journalled, and copies under way count against the limit before they leave. The payment gains `taken_twice`, with an event.
- **Test:** `lab/tests/engine/copies.rs`.
- **Left:** If the first hop itself answers only after its deadline, the flight is [overdue](../flights.md) like any other. The lane's bound covers that, and the operator decides whether the account pays.
