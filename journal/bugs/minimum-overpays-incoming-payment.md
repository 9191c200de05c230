# A minimum or a slippage made a payment of a bill send its whole amount

- **Found by:** independent testing against other projects' bug reports and specifications.
- **Showed as:** 90 was paid for a bill of 12.34, to a wallet that takes any packet.
- **Cause:** What was due reached the engine only as the order's exact amount, and only if the order had no minimum.
- **Fix:** What is due travels with the STREAM details, and ends any payment that has brought it. The minimum still holds as a rate. One over what is due is refused.
- **Test:** `a_bill_gets_no_more_than_it_lacks_whatever_the_minimum`, `a_slippage_bounds_what_a_small_bill_costs`.
- **Cost:** Such a payment begins with a probe. The details have a new stored field.
