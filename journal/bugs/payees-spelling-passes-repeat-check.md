# A payee's spelling passed the check for repeats

- **Found by:** Independent testing of the console.
- **Showed as:** The same 45 USD went twice if the payee's name differed in case, or was left out once.
- **Cause:** Payees were compared byte for byte.
- **Fix:** Two payees differ only if their accounts do. Where one has no account, their names must be neither a `match` nor `close`. A missing payee may be anyone.
- **Test:** `tests/bugs/requests/payees-spelling-passes-repeat-check.py` shows it.
- **Cost:** Payees with close names and no accounts cost a question.
