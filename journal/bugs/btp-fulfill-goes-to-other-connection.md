# A Fulfill went to an account's other BTP connection

- **Found by:** Independent testing of Interledger and Open Payments.
- **Showed as:** A client that reconnected was charged 40, and never got its Fulfill.
- **Cause:** A kept answer was given once, to the newest connection, which need not be its client's.
- **Fix:** A Fulfill is kept for its whole 35 s, and goes to every connection that is newer than its own.
- **Test:** `outside/btp-fulfill-goes-to-other-connection`.
- **Cost:** Clients that share an account can get answers to ids that they never used.
- **Not chosen:** Keeping Rejects in the same way. A client that begins its ids afresh would take one for a new packet, and pay again.
