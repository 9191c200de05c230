# A quiet node put a fee from just after midnight into the previous month's income

- **Found by:** Independent testing of the business features.
- **Showed as:** A fee of 5 USD that was paid 3 s into February was in January's income, and in February's statement.
- **Cause:** A period was closed at the end of the first round after it, with totals that had that round's earnings.
- **Fix:** Each of the three ways into the node, a request, a frame and the end of a round, closes the period first.
- **Test:** `tests/bugs/business/income-in-wrong-month.py`.
- **Cost:** One comparison for each request and frame.
