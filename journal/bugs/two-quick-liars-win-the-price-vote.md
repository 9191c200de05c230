# Two liars among five peers won the vote by answering first

- **Found by:** Independent testing of the bound, prices and routes.
- **Showed as:** 100 USD brought 49.95 EUR on a slippage of 1%.
- **Cause:** The vote was counted once any three had answered.
- **Fix:** A verdict waits while those still out could change it, and the going rate assumes that they would give more. Any vote against widens a full panel to 16. The median behind an exact amount's limit waits for all.
- **Test:** `flights/two-quick-liars-win-the-price-vote`.
- **Cost:** A close vote waits for the slowest maker.
