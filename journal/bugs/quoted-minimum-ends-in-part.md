# A payment in pieces at its quoted minimum ended in part across a conversion

- **Found by:** Independent testing of the clients.
- **Showed as:** `partial` with F04 after 50 of 750 USD, to shillings, on an idle route at a fixed price. The console sends such an order when it may fall short by nothing.
- **Cause:** [The allowance for rounding](rounding-ends-a-payment-in-part.md) counted one rounding for each hop, in the asset that it gives. A maker first takes its relay's fee in the asset that it takes, and a billionth of a dollar is 125 billionths of a shilling.
- **Fix:** That rounding is counted too, in quotes, in the minimum that a slippage sets, and in the check of a stated minimum.
- **Test:** `payments/quoted-minimum-ends-in-part`.
- **Cost:** Such a quote is a little lower, still by at most a millionth.
