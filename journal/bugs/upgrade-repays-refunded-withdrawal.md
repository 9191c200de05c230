# An upgrade repaid a refunded withdrawal

- **Found by:** Independent testing of the fixes of hubs.
- **Showed as:** A customer gets a failed withdrawal of 300 again at the upgrade, though the operator had given it back less a fee, or by a payment.
- **Cause:** The fix of [the kept withdrawal](old-node-keeps-failed-withdrawal.md) took only a credit of the same amount for a refund.
- **Fix:** Each such withdrawal of a customer [gets a review](../hub-arrears.md#what-only-the-operator-knows), whose return gives it back. The search of the history is gone.
- **Test:** `tests/bugs/hubs/upgrade-repays-refunded-withdrawal.py`.
- **Cost:** One that nobody has refunded waits for the operator.
