# An F08 that named no limit was doubted anew at every halving

- **Found by:** Independent testing of the fixes to outside payments.
- **Showed as:** An order to deliver 1, through a connector that takes 0.05, timed out with nothing sent.
- **Cause:** The fix of [false-f08-makes-dust-of-outside-payment](false-f08-makes-dust-of-outside-payment.md) kept its floor after a limit under it had been believed.
- **Fix:** Believing a limit resets the floor, so the next eight halvings are free.
- **Test:** `connectors/bare-f08-is-doubted-at-every-halving`.
- **Cost:** None.
