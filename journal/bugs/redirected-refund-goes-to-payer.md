# A refund that was redirected went to the payer when it was run again

- **Found by:** Independent testing of refunds, as a lead.
- **Showed as:** A refund to another address failed. Run again without `to`, it paid the payer's own address.
- **Cause:** Each try began from the receipt's return address. A return even counted that as named, so it could follow a write-off to another address unasked.
- **Fix:** A try goes where the last one went, unless it names an address.
- **Test:** `selling::a_refund_or_a_return_that_was_redirected_is_tried_again_at_the_new_address`.
- **Cost:** To undo a redirection, name the payer's address.
