# A payment in pieces ended in part for want of a billionth

- **Found by:** Independent testing of sending and prices.
- **Showed as:** `partial` with F04 on an idle route, with no slippage.
- **Cause:** The minimum was scaled up from the first piece, and a later one rounded worse.
- **Fix:** Quotes and minimums allow for the rounding of each piece. A stated minimum that leaves no room for it is refused before anything is sent.
- **Test:** `pieces_that_round_differently_all_arrive_with_no_slippage_or_at_the_quote`.
- **Cost:** With no slippage, the minimum of a payment in pieces is up to a millionth under its quote.
