# Made-up arrears crashed a hub

- **Found by:** Independent testing of hubs.
- **Showed as:** Three members listed 10^21 USD with each other. The hub then panicked at each request for their day's statement.
- **Cause:** A ring needs no money, so the sum of an account's hold counters passed what a stored total can hold.
- **Fix:** The hub sets off no debt that takes either end's sum past half of that. A bound by what was deposited would be wrong, since honest money goes round many times.
- **Test:** `tests/bugs/hubs/inflated-arrears-crash-hub.py`.
- **Cost:** One pass over an account's holds in each round of setting off. Members can still inflate their own counters up to the bound.
