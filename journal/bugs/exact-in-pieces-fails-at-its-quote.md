# An exact amount in pieces could not be paid for what its quote said

- **Found by:** Independent testing of the fixes to sending.
- **Showed as:** With the quoted cost as its limit, the payment failed with F04 on an idle route, or ended in part.
- **Cause:** Each piece is rounded down at each fee, and the quote scaled one piece up with no room for that. The check that refuses a minimum with no such room looked only at payments whose whole amount is to be sent.
- **Fix:** The quote allows for the rounding, as that of an ordinary payment does. The check now holds for any payment that has not begun, so a limit that is too tight fails with nothing sent.
- **Test:** `exact::an_exact_amount_in_pieces_arrives_for_its_quote_and_under_that_arrives_whole_or_not_at_all`, over random fees, and the script.
- **Cost:** Such a quote is up to a millionth higher than what is then charged.
