# Two real hedges on the same terms free the position limit (open)

- **Found by:** Trying the histories nearest to [another fix](opposite-hedges-deliveries-free-position-limit.md).
- **Shows as:** That bug, if the purchase and the sale have the same amount and the same price.
- **Also:** At any price, if the sale's amount is just what is awaited for purchases that [are no longer listed](undone-hedge-frees-position-limit.md). [An independent check of records](../record-check-7.md) showed that across the upgrade: a maker went 1,400 long with a limit of 1,000.
- **Cause:** The sale is taken for the purchase's undoing, so neither is awaited.
- **Why it stays:** The reference promises that an opposite undoes a hedge, and the two requests are the same. Awaiting both would make every undoing [stay awaited](cancelled-hedges-stay-awaited.md). An undoing that names its hedge would tell them apart, but programs written for 7ee4699c name none.
- **Test:** `makers/opposite-hedges-deliveries-free-position-limit --alike` and `makers/sale-undoes-unlisted-purchase-at-any-price`, which are expected to fail.
