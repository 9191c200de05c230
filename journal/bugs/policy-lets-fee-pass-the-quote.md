# Under a policy the Pay page charged a fee that its quote did not show

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** A fee of 3 USD after "Fee: none".
- **Cause:** The page left the quote's id out under a policy, since the quote would expire before most approvals.
- **Fix:** A plain quote is judged by the time at which the payment was asked for, so it outlasts the wait. The page always names it. Naming it only for payments within the allowance would have left the others with the bug.
- **Test:** "a payment has the fee that its quote shows" in `tests/browser/approvals.test.js`, and `a_quote_that_was_named_in_time_lasts_until_the_approval` in `crates/lab/tests/engine`.
- **Cost:** A fee that is raised does not reach a quoted payment that already waits.
