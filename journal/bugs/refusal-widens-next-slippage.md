# A refusal, or a dear delivery, widened the next payment's slippage by up to 1%

- **Found by:** Independent testing of the fix to `unhonoured-fee-fails-payments`.
- **Showed as:** After a payment to a closed account, a swap priced at 99.89 with a slippage of 0.1% had a minimum of 98.80. After a delivery at a fee of 1%, one priced at 100 had 98.90.
- **Cause:** A refusal was remembered as a fee of 1%, and a remembered fee stood in for a route's lower one. The route could keep the difference.
- **Fix:** Refusals are not remembered, and a remembered fee can only raise a minimum.
- **Test:** `payments/refusal-widens-next-slippage` and `payments/dear-delivery-widens-next-slippage`.
- **Cost:** It brought back [a lesser bug](unhonoured-fee-fails-payments.md), which has since been fixed another way. A payment that fails with nothing sent is the lesser harm.
