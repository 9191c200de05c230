# A posted Fulfill got 200 and no money

- **Found by:** Independent testing of Interledger and Open Payments.
- **Showed as:** Two Fulfills that did not count were both acknowledged.
- **Cause:** One that could not be read was taken for a Prepare, and a wrong preimage was not reported.
- **Fix:** The packet's type byte decides, and a Fulfill gets 400 unless it was paid.
- **Test:** `outside/posted-answer-gets-200-and-no-money`.
- **Cost:** None.
