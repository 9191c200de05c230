# A BTP link that broke twice lost a Fulfill

- **Found by:** Independent testing of Interledger and Open Payments.
- **Showed as:** The third connection got nothing, and 40 was charged.
- **Cause:** A kept Fulfill was forgotten once it had been written to a later connection.
- **Fix:** That of [the other lost Fulfill](btp-fulfill-goes-to-other-connection.md): writing one does not remove it.
- **Test:** `outside/btp-second-break-loses-fulfill`.
- **Cost:** None.
