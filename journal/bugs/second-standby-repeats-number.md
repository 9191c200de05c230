# `init-standby` gave two instances one number

- **Found by:** a lead from independent testing of the operator's tools.
- **Showed as:** Run on the second instance's config after a third had been added, it wrote another `instance = 3`.
- **Cause:** The number is the length of the config's list of addresses, and only the config that it is run on gains the new one.
- **Fix:** It runs only on the first instance's config, which so lists them all.
- **Test:** `a_standby_is_refused_where_it_could_not_follow` in the operators' tests.
- **Cost:** A lost first instance must be restored before another standby is added. A backup of its config from before the last standby still repeats a number.
