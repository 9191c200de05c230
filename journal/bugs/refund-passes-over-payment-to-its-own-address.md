# A refund passed over a payment to its own address

- **Found by:** Independent testing of fixes. It came from the fix of [the operator's key](operators-key-passes-for-refund.md).
- **Showed as:** A payer's account was closed. The operator sent the 100 to its new address by hand, under the refund's next key. `refund --to` that address then sent 100 more.
- **Cause:** A payment by hand counted only if it went to the receipt's return address, in the receipt's method.
- **Fix:** It also counts if it went where the refund is now asked to go, or where any try has gone, through any hub. Once the refund has answered with it, it is recorded as a try. The shortcut through the tries never skips one. If it is in another asset, the refund is refused, since what is left is unknown.
- **Test:** `requests/refund-passes-over-payment-to-its-own-address`. `requests/refund-counts-what-went-its-way` has a part, repeats to other addresses, many failed tries, and a receipt with no return address. Another hub or asset has no test.
- **Cost:** A refund with such a payment reads all its tries at each request.
- **Limits:** As in 7ee4699c, a refund looks no further than its first unused key.
