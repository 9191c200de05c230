# A balance grew past the largest total, and the command line could not read it

- **Found by:** independent testing of payments.
- **Showed as:** An account with the largest balance received 1 USD, and `tallow balance` then failed.
- **Cause:** An account with no ceiling had room for any amount, whatever it held.
- **Fix:** The largest total is every account's ceiling. Fees that an account collects, and the sum of several such balances in the books, can still pass it.
- **Test:** `a_balance_stops_at_the_largest_amount_and_its_counters_survive_a_restart` in the engine's tests.
- **Cost:** None.
