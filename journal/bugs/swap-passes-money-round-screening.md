# A trusted maker can hand a screened account money

**Open.**

- **Found by:** Independent testing of the desk and the treasury.
- **Shows as:** 89.90 EUR for 9 USD, with no review.
- **Cause:** A trusted maker confirms its own price.
- **Why it is not fixed:** That is what trusting a maker means, and the node in this case has no other price. It could only hold every swap of a screened account for review.
- **Tried:** Holding them all. The script held, and `business/screened-swap-is-held` failed. A node whose only price is the maker's sees the same whether that price is true or a gift. One with [a price of its own](trusted-gift-beats-own-price.md) refuses the gift.
- **Test:** `flights/swap-passes-money-round-screening`, which is expected to fail.
