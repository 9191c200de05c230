# The retry of a lost transfer of capital was refused, though it had been paid

- **Found by:** Independent testing of restores.
- **Showed as:** The operator transferred 300 of the node's own 500, and the books went back. The retry under its key exited with 3, which says that no money moved. The payee had the 300.
- **Cause:** `withdraw_capital` checked the equity before it looked for the lost line, which had already been taken from the equity.
- **Fix:** A request that fits a lost payout needs no equity. If the hub has lost it too, it is sent again, and waits for the node's own money like any such transfer.
- **Test:** `settlement/lost-withdrawals-retry-is-refused`. With `--both` the hub loses it too, and the sum is a [listed surplus](listed-surplus-can-be-withdrawn.md) until the retry.
- **Cost:** One more look-up for each withdrawal.
