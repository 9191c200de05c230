# A Tallow payer overpaid a shared invoice

- **Found by:** the black-box checker, in about one run of ten.
- **Showed as:** With 0.0038 left of 3,798.92, a payer sent 8.76 twice, and the second was taken.
- **Cause:** A sender ignored room of under a millionth of its payment, and sent a whole packet. The receiver took any second miss for the best that its sender could do, even a smaller
  one, or one that another payer had overtaken.
- **Fix:** The sender fits its packet to any room, rounded up to 0.00001 at most. The receiver takes a second miss only if the same is due, and the packet is no nearer to that.
- **Test:** `outside::invoices::a_large_payment_that_finds_a_small_rest_sends_only_that`, `a_sender_whose_second_packet_is_smaller_or_was_overtaken_is_declined_again`.
- **Cost:** A few more declined packets at an invoice's end.
