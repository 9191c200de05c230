# Trusting a second maker let a liar in while the first was down

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** With the trusted USD/EUR maker stopped, 240 USD brought 2.40 EUR. It held if no maker of another pair was trusted too.
- **Cause:** A trusted maker to which no way was found counted as missing only if no trusted maker at all had been asked.
- **Fix:** It counts as missing unless all 16 seats went to nearer ones. An unconfirmed quote has that many asked, in place of three.
- **Test:** `tests/bugs/peers/second-trusted-maker-lets-liar-in.py`.
- **Cost:** A trusted maker that has gone for good holds up payments by slippage, in pairs that no other trusted maker prices, until it is taken off the list.
