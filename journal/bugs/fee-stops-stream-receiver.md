# A fee made payments to the account's own STREAM server stop partway

- **Found by:** Independent testing of clients.
- **Showed as:** `ilp-protocol-stream` sent 5.61 of 50 to that library's server, and was told that the stream had closed.
- **Cause:** The server probes back. Every packet of an account with a fee got F00, at which it destroys the connection.
- **Fix:** For its packets such an account has no money: those of nothing pass, and the others get T04 with the reason.
- **Test:** `tests/interop/stream.test.js`.
- **Cost:** A client that tries to pay from such an account retries until it gives up.
