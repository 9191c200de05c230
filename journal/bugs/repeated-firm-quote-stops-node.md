# The repeat of a lost firm quote's payment aborted the node, at every start

- **Found by:** Independent testing of fixes. It came from the fix for [the repeat's fee](repeated-firm-quote-takes-another-fee.md), and was never released.
- **Showed as:** A customer with a fee of 1.5% paid a firm quote of 99.99 after the price had moved 1% against it. A restore lost both. The repeat panicked with "a total went below zero", and so did every later start.
- **Cause:** The account had paid for bundles up to its amount less the unrounded fee. Rounding the fee up then left less than that, and the difference was taken without a sign.
- **Fix:** The difference has a sign. The operator pays it in, as it does the rest of a firm quote's cost, and the account pays just its amount.
- **Test:** `restores/repeated-firm-quote-stops-node`.
- **Cost:** None.
