# A customer's fee turned off the check of the makers' room

- **Found by:** Independent testing of sending and prices. Two other independent checks found it too.
- **Showed as:** A remittance ended `partial`, a third paid.
- **Cause:** The check ran only while all of `amount` was unsent, which is never so once a fee is taken from it.
- **Fix:** It uses the amount less the fee, and so does the look-up of the lowest fees.
- **Test:** `a_payment_with_a_fee_begins_only_if_the_makers_have_room_for_it`.
- **Cost:** None.
