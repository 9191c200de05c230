# An invoice whose whole amount had been released stayed open

- **Found by:** independent testing of connectors
- **Showed as:** Of two held payments the smaller was returned and the larger, which covered it, released.
- **Cause:** Any return opened the invoice again, whatever was still due.
- **Fix:** After each decision the state follows from what is due and what is withheld.
- **Test:** `tests/bugs/connectors/paid-invoice-stays-open.py`
- **Cost:** None.
