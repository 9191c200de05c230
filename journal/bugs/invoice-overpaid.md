# An invoice took a tenth too much, with no rounding involved

- **Found by:** independent testing of the Interledger edge.
- **Showed as:** 109 with a minimum of 100 was all taken for an invoice of 100.
- **Cause:** The sender ignored what was due, and the receiver took any packet up to a tenth over at once.
- **Fix:** A node sends no more than is due. The receiver declines a packet that is over by more than dust, with its limit in the reply, and a node then sends just that. Only a sender that comes again with too much is taken at its word.
- **Test:** `a_payer_that_offers_more_than_an_invoice_lacks_sends_only_that`, `a_packet_that_is_just_over_an_invoices_amount_is_taken_when_it_comes_again`.
- **Cost:** One more packet for a payer in cents.
- **Tried first:** Taking no surplus at all: a payer in cents cannot hit most amounts in KES, and the receiver cannot see a sender's unit.
