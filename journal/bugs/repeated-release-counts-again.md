# A repeated release used the allowance again

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** The second repeat was told to wait for approval.
- **Cause:** A repeat was known by its review no longer being held, but for an account that pays out it stays so.
- **Fix:** A review that is no longer screened counts as released.
- **Test:** `tests/bugs/requests/repeated-release-counts-again.py` shows it.
- **Cost:** None.
