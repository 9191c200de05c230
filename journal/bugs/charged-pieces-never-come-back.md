# A charged doubt kept the pieces from coming back

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** 989.48 of 1,900 had arrived when the operator charged the doubt. The sender then demanded 1,843 back.
- **Cause:** The minimum went by `sent`, which includes the charge.
- **Fix:** The payment records what was charged unconfirmed, and the receiver says what it took when it asks for the minimum. That word lowers the minimum by at most the charged part. The cover and the fee still went by the share that came back, [which was a bug](covered-charged-payment-comes-back-short.md).
- **Test:** `tests/bugs/remittances/charged-pieces-never-come-back.py`.
- **Cost:** A frame in that question.
- **Limits:** A receiver on 7ee4699c does not say it, so its return needs `--accept`. So does a payment that 7ee4699c charged.
