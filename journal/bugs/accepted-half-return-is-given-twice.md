# A return that was accepted in the lost window was given twice

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A customer accepted half a return in the lost window, and the operator credited that while the receiver was away. The customer later got it again: 999.95 too much.
- **Cause:** The [voucher for lost pieces](half-lost-return-never-ends.md) was honoured unless these books had given the return, and a credit names no payment.
- **Fix:** Restored books record which accounts have had a credit, and how much of a return only a voucher has shown. When the return ends at such an account, what that part earns becomes a review. A release gives it to the customer, and a return to the equity. The finish would not do as the line: a credit can come before it, and a voucher after it.
- **Test:** `restores/accepted-half-return-is-given-twice`, and `restores/doubted-return-is-decided-once` for both decisions.
- **Cost:** One row for each account that is credited after a restore. Any such credit causes the review, even one for something else, or after an earlier restore. `restored` counts what the review holds.
- **Limits:** A credit to another account, or one made after the return has ended, is not noticed.
