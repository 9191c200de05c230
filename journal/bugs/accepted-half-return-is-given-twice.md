# A return that was accepted in the lost window is given twice

**Open.** No fix has been tried.

- **Found by:** Independent testing of recent fixes.
- **Shows as:** If a customer accepted half a return in the lost window, and the operator credits that while the receiver is away, the customer later gets it again: 999.95 too much.
- **Cause:** The [voucher for lost pieces](half-lost-return-never-ends.md) is honoured unless these books have given the return, and a credit names no payment.
- **Why that fix stays:** Its bug cost a customer as much, and needed only a restore under load. What a voucher adds could become a review.
- **Test:** `restores/accepted-half-return-is-given-twice`, which is expected to fail.
