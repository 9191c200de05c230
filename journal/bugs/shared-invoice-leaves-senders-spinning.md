# Senders that shared an invoice were never told that it was paid

- **Found by:** independent testing against other projects' bug reports and specifications.
- **Showed as:** Each sent hundreds of declined packets a second, without end.
- **Cause:** Senders ignore a limit that falls, and a connection that had paid something was never closed.
- **Fix:** A packet that is too large for what is left gets F08, which senders heed. Money for a paid invoice closes the connection.
- **Test:** `a_sender_that_shares_an_invoice_is_told_what_is_left_and_then_that_it_is_paid`, and the real client in `tests/interop/open-payments.test.js`.
- **Cost:** None.
- **Tried first:** Closing with no error. The real `ilp-protocol-stream` then goes on sending until its streams are empty.
