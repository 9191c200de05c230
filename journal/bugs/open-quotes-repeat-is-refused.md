# An open quote's repeat was refused

- **Found by:** Independent testing of remittances.
- **Showed as:** It got 422 while the quote reserved 20 USD.
- **Cause:** The receiver's check could refuse the request before its key was looked at.
- **Fix:** An open quote is given whatever the check says.
- **Test:** `tests/bugs/requests/open-quotes-repeat-is-refused.py` shows it.
- **Cost:** None.
