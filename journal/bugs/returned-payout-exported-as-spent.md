# A returned payout was listed as money that had left

- **Found by:** independent testing of the operator's tools
- **Showed as:** `export history` gave 40.00 as its `amount`, though the balance was unchanged.
- **Cause:** The cell was the payout's amount, whatever its state.
- **Fix:** A returned payout has `amount` zero, and every payout has `tried`.
- **Test:** `tests/bugs/operations/returned-payout-exported-as-spent.py`
- **Cost:** None.
