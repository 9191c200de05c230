# Accepted return keeps the fee

- **Found by:** Independent testing of remittances.
- **Showed as:** After `accept?minimum=0`, a return that then arrives in full restores 19.96 of 25 USD: the fee of 5 is not given back.
- **Cause:** The fee was given only at the first restoring.
- **Fix:** Each restoring gives the fee that is due, less what was given. The cover still ends with the first, which frees its budget.
- **Test:** `tests/bugs/remittances/accepted-return-keeps-the-fee.py`.
- **Cost:** Rows keep the fee given.
