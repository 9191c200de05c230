# A relay that announced no fee and carried nothing failed every payment by slippage

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** None of 10 payments went by the honest relay, whose fee was 1.5%.
- **Cause:** A route that was only planned set the payment's minimum, and the lowest fee for the next minute.
- **Fix:** Only a route that was quoted or has delivered is remembered, and its fee stands in for a lower one that is only announced. With nothing remembered, a refusal counts as a fee of 1%.
- **Test:** `peers/unhonoured-fee-fails-payments`.
- **Cost:** The first payment on a route that has become cheaper, or after a refusal with no delivery in the last minute, may have a minimum up to 1% lower. After an idle minute the liar can still fail one payment, and any that follows a quote.
