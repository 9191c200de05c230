# A payment that was ended with `charge` left its receipt open

- **Found by:** Independent testing of remittances.
- **Showed as:** It was `partial`, and its receipt was still open 45 s later.
- **Cause:** `abandon` ended it at once, and sent no closing.
- **Fix:** It sends one, which outlives the payment.
- **Test:** `remittances/charged-payment-leaves-receipt-open`.
- **Cost:** None. At first it was sent once, and [a receiver that was down missed it](charge-in-an-outage-leaves-receipt-open.md).
