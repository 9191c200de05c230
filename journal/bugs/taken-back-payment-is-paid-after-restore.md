# Taken back payment is paid after restore

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** A payment that was cancelled while it waited for approval was paid under the same key after a restore.
- **Cause:** The cancel was confirmed before the backup had it.
- **Fix:** Taking a request back waits for the backup as a rejection does, and so does its repeat.
- **Test:** `tests/bugs/restores/taken-back-payment-is-paid-after-restore.py`.
- **Cost:** With the store down it acts at once, but gets 503.
