# An exact payment to an outside receiver began without room, and ended in part

- **Found by:** Independent testing of clients' requests against the promises.
- **Showed as:** A payment that was to deliver 900 to a STREAM receiver ended `partial` with 499.46, where the only maker could sell 500. Every plain payment of an invoice's URL is such a payment.
- **Cause:** The amount of an exact payment is only a limit, so the check of the makers' room was left to the code that estimates its cost. That code serves only Tallow addresses.
  A bill that was paid with a minimum or a slippage had the opposite mistake: the room was checked for the payer's limit, however little was due.
- **Fix:** A payment toward a set sum at an outside receiver has the room checked for the cost that its probe has shown, until money has arrived. The probe itself needs none.
- **Test:** `connectors/exact-outside-payment-skips-room-check` and `connectors/bill-checks-room-for-its-limit`.
- **Cost:** The cost is an estimate from the probe's rate, so a payment that would only just have fitted can fail, with nothing sent.
