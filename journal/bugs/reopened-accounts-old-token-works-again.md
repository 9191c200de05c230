# A reopened account's old token worked again

- **Found by:** Independent testing of the fixes to requests.
- **Showed as:** An account was closed and reopened with a new token. The old one could then be given to a clerk.
- **Cause:** Only a change of an open account's token was noted as a replacement.
- **Fix:** Reopening with another token is one too. Refusing to reopen with the last token, if someone else had it too and it was replaced there, was tried and undone: `whatever_raises_waits_for_another_and_outlasts_a_crash` reopens so. That gap remains.
- **Test:** `tests/bugs/requests/reopened-accounts-old-token-works-again.py` shows it.
- **Cost:** One row of history. 7ee4699c did not keep a closed account's token, so one from then is refused only for that account.
