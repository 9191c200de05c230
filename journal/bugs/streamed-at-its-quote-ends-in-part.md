# A streamed payment at its quoted minimum ended in part

- **Found by:** A check of the record against the promises. Of 100 amounts in BTC, 6 ended in part and 23 failed, on an idle line.
- **Cause:** Two. A hop rounds a bundle's sum and shares it out, which can move a billionth from one packet to the next, and each streamed packet had to meet its rate exactly. And a quote allowed at most a millionth for rounding, which in a dear asset is less than the rounding.
- **Fix:** A packet's own minimum leaves room for the steps that its route can move. The bundle's total stays exact. Quotes, and the check before a payment begins, count all the rounding. Only a slippage's minimum is still held to a millionth, since a route chooses its pieces.
- **Tried first:** Counting packets in the quote's allowance. It made each streamed quote lower by the rounding of every packet, which a test of the quote's accuracy refused, and did nothing for a payer's own packet size.
- **Test:** `payments/streamed-at-its-quote-ends-in-part`, and `minimums::a_payment_in_pieces_delivers_all_that_it_was_quoted`.
