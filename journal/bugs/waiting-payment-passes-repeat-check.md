# A waiting payment passed the check for repeats

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** A rent that was sent from two tabs was paid twice.
- **Cause:** The check read only pending payments and the history.
- **Fix:** It first reads the waiting ones.
- **Test:** `tests/bugs/requests/waiting-payment-passes-repeat-check.py` shows it.
- **Cost:** A checked payment reads all that waits, 1,024 requests at a time.
