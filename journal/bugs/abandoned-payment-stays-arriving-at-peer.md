# An abandoned payment's receipt at another node stays open

**Still open.**

- **Found by:** Independent testing of recent fixes.
- **Shows as:** A part-paid payment with nothing in doubt is abandoned, and its receipt never says `closed`. The money is right at both ends.
- **Cause:** Such a payment ends at once, and sends no closing. [On one node](abandoned-home-payment-stays-arriving.md) the receipt is closed directly.
- **Not built:** A closing that outlives its payment.
- **Test:** `payments/abandoned-payment-stays-arriving-at-peer`, which is expected to fail.
