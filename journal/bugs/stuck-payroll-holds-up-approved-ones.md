# A stuck payroll held up other approved ones

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** Two rows were unpaid after 50 s, behind another account's rows for a node that was down.
- **Cause:** All approved rows had one queue.
- **Fix:** Each file has a queue and a pause of its own, and files take turns.
- **Test:** `tests/bugs/requests/stuck-payroll-holds-up-approved-ones.py` shows it.
- **Cost:** None.
