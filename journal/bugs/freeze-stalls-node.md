# Freezing an account with many pending payments stalled its node

- **Found by:** A search for other work that [grows with what a customer has queued](mass-timeout-makes-fulfill-late.md).
- **Showed as:** With 64,500 payments pending, a freeze held up the API for 1.75 s on a busy machine. A Fulfill has 0.5 s to pass. Closing an account runs the same code.
- **Cause:** One round stopped and journalled every payment of the account.
- **Fix:** A round stops at most 1,024, and the account's state holds back the rest. The same freeze now holds up the API for 0.13 s. A start stops those that a crash left.
- **Test:** `bursts::a_barred_accounts_payments_are_stopped_over_many_rounds`. `no_payment_outlives_a_bar_that_is_lifted_before_its_turn` and `a_bar_that_is_lifted_at_once_stops_no_later_payment` cover an early unfreeze. No test fails without the step at a start.
- **Cost:** For a moment after the freeze is confirmed, a pending payment may not yet name it as its failure.
- **Not covered:** If the operator unfreezes or reopens the account in that moment, the rest are stopped in one round, since none may go on.
