# A restored hub gave a name back to its old key

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A hub is lost just after a name moved to a new key, and the next wire of 5,000 goes to the old one.
- **Cause:** Two lists said which of the office's requests are decisions, and the one for the backup lacked names.
- **Fix:** There is one list.
- **Test:** `tests/bugs/hubs/restored-hub-gives-name-back-to-old-key.py`.
- **Cost:** With the store down, `ledger name` acts but exits with 4.
