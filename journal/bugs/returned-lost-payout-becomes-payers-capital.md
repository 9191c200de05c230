# If a hub loses a payout that its payee holds for review, its return goes to the payer's node and not to the customer

- **Found by:** Independent testing of the fixes to hubs.
- **Shows as:** A customer of `a` pays 400 to a screened account at `b`, where it is held. The hub loses the transfer, accepts that, and makes both sums good as the guide says. `b` then returns the review. The 400 reach `a` as its own equity. The customer stays at 600, and the payout still reads `paid`.
- **Cause:** The refund of a lost line names line 0, so the hub gives it no `Trace::Returns`, and the payer books it as a transfer with no memo. The payee has the transfer's key, but `HubDeposit` does not keep it. By the code the same happens if the payout was sent again and recognised, or was held between two accepted losses.
- **Fix:** The payer sends it again, and the payee knows it by [the trail](../hub-restores.md#the-money-on-lost-lines) and moves the review to the new line. The return names that line. A refund of a line that is lost is dropped.
- **Test:** `settlement/returned-lost-payout-becomes-payers-capital`, and `funding/tests/lost_lines.rs`.
- **Cost:** A review that is returned before its deposit comes again is held a second time.
