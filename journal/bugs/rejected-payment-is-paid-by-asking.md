# Asking for the result paid a rejected payment

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** A repeat under its key was paid from the next day's allowance.
- **Cause:** A key was known only while its request waited.
- **Fix:** [One lookup](../life-of-a-key.md) finds the rejection, at a node and at a hub. A rejected row counts as a failed try. The first version missed a hub whose policy had ended.
- **Test:** `tests/bugs/requests/rejected-payment-is-paid-by-asking.py` shows it. `rejected-row-is-asked-for-again.py`, and the random world, try other requests.
- **Cost:** A row for each rejected key. A hub's standby of 7ee4699c cannot read the record of the first.
