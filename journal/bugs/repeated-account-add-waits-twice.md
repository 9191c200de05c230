# A repeated `account add` waited twice

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** The repeat got a second id, and a token that never worked.
- **Cause:** The token that the node drew was part of the request's identity.
- **Fix:** The repeat gets the first id and no token, as does that of `account token`. Letting it take the place of the first would swap a hash that the approver may have checked.
- **Test:** `tests/bugs/requests/repeated-account-add-waits-twice.py` shows it.
- **Cost:** A caller that lost the first answer must reject that request, or replace the token later.
