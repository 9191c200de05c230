# A restored swap to the node's own pointer completed, and the shop had nothing

- **Found by:** Independent testing of fixes. The fix for [a payment to the node's own pointer](charged-pointer-payment-at-home-reaches-nobody.md) had left it untried.
- **Showed as:** The backup had a packet of 40 USD out at a maker, and the shop's receipt for it was lost. The maker sent its Fulfill again, so the customer paid 40, the payment was `complete`, and the shop had 0.
- **Cause:** Only a payment to a Tallow address checked such a Fulfill against its receipt.
- **Fix:** A payment to the node's own pointer does too. If the receipt has only what the payment has already counted, the Fulfill is void, and the operator decides on the repeat.
- **Test:** `restores/pointer-swap-at-home-completes-without-its-receipt`. With `--kept` the backup has the receipt, and the Fulfill stands.
- **Cost:** None.
- **Limits:** If several payments share one connection, its total says nothing of any one, and the Fulfill stands unless the receipt is empty. That was only argued.
