# A payout that was finer than its hub's unit could wait for ever

- **Found by:** A lead from independent testing, shown on the engine's rig.
- **Showed as:** A node that had restarted while its hub was down accepted a payout of 10.005, with 10.00 at the hub. It stayed `pending` after the hub was back, ahead of that customer's later payouts.
- **Cause:** The node learns the decimals from the hub. The hub would have refused the payout, but was asked only once the node had the whole amount.
- **Fix:** The node returns such a payout itself, once it has read the hub's statement.
- **Test:** `funding/tests/payouts.rs`.
- **Cost:** None.
