# A freeze failed a local repeat that the operator had charged

- **Found by:** The [sixth check of a record](../record-check-6.md), at [the fix for quoted repeats](quoted-local-payment-cannot-be-repeated.md).
- **Showed as:** A lost payment and its payer's later freeze were repeated in order. `restore --charge` reported one charge, but the payment failed. So did one whose payee had since been closed, or was at its ceiling.
- **Cause:** The charge made it again as a new payment, which today's state could fail for good.
- **Fix:** A charged payment is made or stays listed. Its payer's freeze or closing does not stop it, as with the charge of an outside payment: the money had left before. Whatever else would fail it puts it back on the list before its receipt is closed. The charge waits up to 5 s, and is refused with that reason.
- **Argued, not built:** To pass the payee's ceiling or closing too. `deposit --lost` keeps to both, and the operator can lift either.
- **Test:** `restores/freeze-fails-charged-local-repeat`, and `charged-local-payment-stays-listed-until-it-is-made`.
- **Cost:** A charged payment cannot be cancelled. One that tries for over 5 s counts as charged, and may then be listed again.
- **Limits:** An atomic swap that is made at today's price, in pieces, still goes back if it stops partway. With its figures it is one bundle.
