# Dead first address hides paid try

- **Found by:** Independent testing of the fixes for restores.
- **Showed as:** A row's lost second try could not be booked while the node of its first try was dead.
- **Cause:** The command stopped at a pending try, though that only asks. A silent receiver also replaced the failure that says so, which defeated the first attempt at a fix.
- **Fix:** A stopped payment keeps its cause. The command looks past a try that is asking another address, and sends nothing new.
- **Test:** `tests/bugs/restores/dead-first-address-hides-paid-try.py`.
- **Cost:** The first try stays reserved until it is written off.
