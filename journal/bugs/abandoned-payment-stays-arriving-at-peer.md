# An abandoned payment's receipt at another node stays open

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A part-paid payment with nothing in doubt is abandoned, and its receipt never says `closed`. The money is right at both ends.
- **Cause:** Such a payment ends at once, and sends no closing. [On one node](abandoned-home-payment-stays-arriving.md) the receipt is closed directly.
- **Not built:** A closing that outlives its payment.
- **Fix:** Abandoning frees the money at once, and the payment ends when its closing is answered. A charge or a write-off ends it without one.
- **Test:** `payments/abandoned-payment-stays-arriving-at-peer`.
