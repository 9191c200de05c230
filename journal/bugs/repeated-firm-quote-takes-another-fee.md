# A firm quote that a restore lost was repeated with another fee

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** A quote of 9.25 with a fee of 0.35 was repeated after the restore with a fee of 0.3425. The customer's total and the receiver's amount were right.
- **Cause:** The quote had rounded its fee up to the hub's unit. The restore had lost it, so the fee was worked out anew from the amount.
- **Fix:** A firm quote that completes has its fee rounded in the same way. That gives the quote's fee, whichever side it fixed.
- **Test:** `restores/repeated-firm-quote-takes-another-fee`.
- **Cost:** The fix brought [a panic](repeated-firm-quote-stops-node.md).
- **Limits:** The repeat goes by the account's fee as it is now, since nothing vouches for the one in a lost quote's id. It is not rounded if it ends before the hub has said what its unit is. Its total is right in both cases.
