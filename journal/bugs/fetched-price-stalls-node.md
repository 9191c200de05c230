# All payments that waited for a price went on in one round

- **Found by:** A search for other work that [grows with what a customer has queued](mass-timeout-makes-fulfill-late.md).
- **Showed as:** 200,000 swaps were placed while their maker was paused. The API stood still for 0.17 s, a third of the time that a Fulfill has to pass. No loss was shown.
- **Cause:** The end of a fetch planned every payment that had waited for that maker.
- **Fix:** A round takes at most 1,024, and the makers take turns. The same run stands still for 0.07 s.
- **Test:** `bursts::payments_that_waited_for_a_price_go_on_over_many_rounds`.
- **Cost:** A price can expire before the last of a crowd has had its turn, and is then fetched again.
