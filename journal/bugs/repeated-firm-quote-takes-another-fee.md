# A firm quote that a restore lost is repeated with another fee

**Open.** No fix has been tried.

- **Found by:** Independent testing by a record of clients' requests.
- **Shows as:** A quote of 9.25 with a fee of 0.35 is repeated after the restore with a fee of 0.3425. The customer's total and the receiver's amount are right.
- **Cause:** The quote had rounded its fee up to the hub's unit. The restore has lost it, so the fee is worked out anew from the amount.
- **Test:** `restores/repeated-firm-quote-takes-another-fee`, which is expected to fail.
