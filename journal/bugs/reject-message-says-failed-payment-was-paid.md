# A connector's words made a failed payment read as paid

- **Found by:** A review of the code.
- **Showed as:** A connector answered F00 with the node's own sentence for a superseded try. Nothing had arrived, yet the advice was "it has been paid", and a payroll would not retry the row. An honest "the wallet is closed" sent the payer to its own operator.
- **Cause:** A failure was a code and a message, and advice, retries, cancels, the treasury and the console searched the message. A final Reject from outside was also logged as the node's own.
- **Fix:** A failure and each logged attempt store a `FailureCause`, and a failure also who gave it. A Reject frame ends with the cause's number. Only nine causes have one, so no peer can give those that speak of the sender's own books, and a Reject from beyond the mesh says only what its code says. `types/earlier_words.rs` reads the words of old rows and of 0.5's frames as they come in, and checks an old row against its attempts.
- **Not chosen:** Putting the cause in the Reject's `data` would let it pass a relay of 0.5, but ILP clients read that field. A new frame would need a feature bit, and 0.5 already skips what follows a frame's end.
- **Test:** `connectors/reject-message-says-failed-payment-was-paid`, `connectors/reject-message-chooses-the-advice`, `payments/failure-says-whose-word-it-is`, and the failures in 0.5's fixtures.
- **Left:** `ilp-connector` says F02 both for a missing route and for a request that broke, and only its message tells them apart. The node still reads that one, since it can only make the node ask the receiver, as a T00 would.
