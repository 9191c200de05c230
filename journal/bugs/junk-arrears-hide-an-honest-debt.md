# One member's made-up arrears hid another's debt

- **Found by:** Independent testing of hubs.
- **Showed as:** After 1,024 made-up transfers were listed, two honest nodes each asked the hub for the same 900.
- **Cause:** The payee was told the first 1,024 lines, in the order of the payers' keys.
- **Fix:** Payers take turns on the page.
- **Test:** `tests/bugs/hubs/junk-arrears-hide-an-honest-debt.py`.
- **Cost:** There is still one page, so a payer's lines beyond its share of 1,024 go untold.
