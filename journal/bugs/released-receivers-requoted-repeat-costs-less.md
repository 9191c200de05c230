# With 7ee4699c, a repeat with a better firm quote costs less than its price

**Open.**

- **Found by:** The fix of [requoted-repeat-says-paid-payment-returns](requoted-repeat-says-paid-payment-returns.md), which left it.
- **Shows as:** The repeat is `complete` with what arrived, and costs 99.51 in place of 100. The operator loses the margin.
- **Cause:** That release keeps no mark of the order's sums, so a better price looks like [a repeat for more](released-receiver-completes-repeat-for-more.md).
- **Why it stays:** To charge the quote's amount would take 200 for a lost payment of 100 whose key is repeated for 200. That was only argued. So the repeat costs what had left, and its fee.
- **Test:** `restores/requoted-repeat-books-what-arrived --margin`, which is expected to fail. `--released` and `--more` bound the harm, and must hold.
