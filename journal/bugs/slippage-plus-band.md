# A lying maker could take the band on top of the slippage

- **Found by:** A review of the manual, which excused it.
- **Showed as:** A maker 1.6% under a confirming price was paid, on a slippage of 1%, and could then take that 1% too.
- **Cause:** The band of 2% confirmed a quote, and the slippage then counted from the quote.
- **Fix:** The slippage counts from no less than most confirming makers would give for that amount, by their own ladders. A route under that is passed over. The audit's floor no longer allows the band.
- **Not taken:** The best confirming price: one liar among the voters could then put every honest route under the minimum. The top of their ladders: a large payment would pay its depth out of the slippage.
- **Cost:** A corridor that is honestly over 1% dearer than its confirming makers now needs a wider slippage.
- **Test:** `minimums::a_maker_inside_the_band_takes_no_more_than_the_slippage`.
