# One short stall made a payroll give up the rest of its file

- **Found by:** Independent testing of the clients.
- **Showed as:** After a pause of 0.8 s, `pay --file --retry-failed` left 5,440 of 6,000 rows untried, and exited with 4.
- **Cause:** One `unavailable` for a look-up or a whole batch was taken for a node that had stopped answering.
- **Fix:** A request that gets it is repeated until the rows' timeout, as a single row is. The first attempt repeated only look-ups, and the script failed again in one run of three.
- **Test:** `business/brief-stall-ends-payroll`.
- **Cost:** A node that stays unavailable is given up on one timeout later.
