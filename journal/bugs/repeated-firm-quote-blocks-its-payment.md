# A repeated firm quote blocked the repeat of its own payment

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A customer with 100 took a firm quote and paid it, both in the lost window. The quote's repeat reserved the 100, so the payment's got exit 3, though it had arrived. With a larger balance, 100 stayed reserved for 30 minutes.
- **Cause:** A firm quote's id has its time, so its key gives a new id. The payment named the first, and needed money of its own.
- **Fix:** While repeats are expected, a payment of a lost firm quote closes the open quote that has the same key, receiver and sum, and takes over its money. A quote that is being paid is left alone.
- **Test:** `restores/repeated-firm-quote-blocks-its-payment`, and `restores/requoted-repeat-books-what-arrived` with `--first` and `--unpaid`.
- **Cost:** The new quote is closed even if the payment had never arrived. That payment fails, and says to ask for a new quote.
- **Not taken:** Lending the quote until the payment ends. This was only argued: two payments could then claim it, and a restart would have to know which one had.
