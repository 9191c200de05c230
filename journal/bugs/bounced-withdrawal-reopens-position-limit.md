# A withdrawal that its payee sent back worked a maker's position off

- **Found by:** Independent testing with a record of clients' requests.
- **Showed as:** A maker that may be long 1,000 USD bought 900, withdrew 900 with a mistyped memo, got that back, and bought 900 more.
- **Cause:** Money from outside only ever shrinks a position. So the line out worked it off, and the line back did not restore it.
- **Fix:** The node keeps what each withdrawal to another account did, and its return undoes just that.
- **Test:** `settlement/bounced-withdrawal-reopens-position-limit`.
- **Cost:** One row of history for each such withdrawal. The limit is open while the money is away, so a late return can leave the position past it. The maker then takes no more.
