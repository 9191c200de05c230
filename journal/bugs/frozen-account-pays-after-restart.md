# A restart paid out of a frozen account

- **Found by:** independent testing of payments, and of the business features.
- **Showed as:** A bundle had expired before the freeze, and arrived after a restart. So did those of closed accounts, and of payments that were cancelled or had timed out.
- **Cause:** A restart gave the journalled attempt a new deadline, however old it was.
- **Fix:** A repeat whose first life is over, or whose payment may send no more, goes with a deadline that has passed. The next hop can answer it from memory, and can begin nothing.
- **Test:** `restarts::a_restart_does_not_give_a_new_life_to_the_bundle_of_a_payment_that_has_timed_out`, and both scripts.
- **Cost:** If the first hop restarted too, it cannot ask further on, and what was fulfilled there is drift.
