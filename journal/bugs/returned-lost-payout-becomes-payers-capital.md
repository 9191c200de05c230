# If a hub loses a payout that its payee holds for review, its return goes to the payer's node and not to the customer

**Still open.**

- **Found by:** Independent testing of the fixes to hubs.
- **Shows as:** A customer of `a` pays 400 to a screened account at `b`, where it is held. The hub loses the transfer, accepts that, and makes both sums good as the guide says. `b` then returns the review. The 400 reach `a` as its own equity. The customer stays at 600, and the payout still reads `paid`.
- **Cause:** The refund of a lost line names line 0, so the hub gives it no `Trace::Returns`, and the payer books it as a transfer with no memo. The payee has the transfer's key, but `HubDeposit` does not keep it. By the code the same happens if the payout was sent again and recognised, or was held between two accepted losses.
- **Tried:** Nothing yet.
- **Test:** `settlement/returned-lost-payout-becomes-payers-capital`, which is expected to fail.
