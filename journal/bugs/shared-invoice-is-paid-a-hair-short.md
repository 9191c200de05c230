# An invoice that several nodes pay at once was `paid` a hair short

- **Found by:** The checker's long runs, in two of four.
- **Showed as:** An invoice of 42.74 was `paid` with 42.739971409. Its payers were told of just that much.
- **Cause:** A node whose packet was too large for what a rival had left got F08, and kept that as its largest packet. It cut its rest into even steps just under that.
  The receiver declined the step for leaving a crumb, the node could not send more, and the receiver [forgave the rest](invoice-declines-its-last-packet.md).
- **Fix:** Nothing is forgiven. A node that is declined with room to spare forgets the F08. A sender that keeps falling short is offered a window a little over what is due.
  If that is no help its packet is taken, the invoice stays open, and the window and any F08 then ask for a packet that is large enough to carry the crumb.
- **Test:** In `outside::invoices`: `a_node_whose_packet_was_too_large_for_a_shared_invoice_pays_just_what_is_left`, `a_sender_that_keeps_falling_just_short_is_given_room_to_pay_in_full`
  and `an_invoice_that_lacks_a_crumb_stays_open_and_anyone_can_pay_the_rest`. The real client in `tests/interop`, and the checker's `an_incoming_payment_is_not_underpaid`.
- **Cost:** A sender that keeps to one rate has one more packet declined, and pays up to 0.0005 and 0.0005% more, which is dust. One that has left a crumb may overpay by 0.003 and 0.003%.
- **Tried first:** The wider window alone. `ilp-protocol-stream` ignores it once a rival has paid, and was stuck until the F08 had the same leeway. On paper: always rejecting, which a sender at its largest packet never gets past.
