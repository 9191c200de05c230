# Reversing a lost credit left its invoice paid

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** After a credit with the wrong `--invoice` and its reversal, that invoice stayed `paid`, and refused its real payer.
- **Cause:** The reversal undid only the receipt's stand-in.
- **Fix:** The credit records which invoice counted it, and its reversal takes that back.
- **Test:** `restores/reversed-lost-credit-leaves-invoice-paid`.
- **Cost:** None.
