# After an upgrade a statement showed a balance that the account never had

- **Found by:** the checker's upgrade form, on seed 9103
- **Showed as:** 3,000 had arrived in pieces, and 100 was spent meanwhile. The statement went to -100.
- **Cause:** Of the first release's rows for a receipt, the last stood for all of it.
- **Fix:** Each stands for what it added to the one before.
- **Test:** `tests/bugs/business/upgraded-statement-below-zero.py`
- **Cost:** None.
