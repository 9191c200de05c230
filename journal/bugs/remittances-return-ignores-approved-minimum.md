# A remittance's return ignored the minimum that was approved

- **Found by:** Independent testing of recent fixes.
- **Showed as:** The approver read that at least 500 must arrive, and 100 did.
- **Cause:** Only a review's return refused a minimum that it would ignore.
- **Fix:** The check is in the step that both returns share. It is also made when the request is judged, so nobody is asked to approve it.
- **Test:** `tests/bugs/requests/remittances-return-ignores-approved-minimum.py`.
- **Cost:** None.
