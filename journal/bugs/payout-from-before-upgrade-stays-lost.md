# A payout from before the upgrade is not sent again if the hub loses it

**Still open.**

- **Found by:** Review of the fix that sends lost payouts again.
- **Shows as:** The hub goes back to before the payout and accepts the loss. The payout stays `paid`, and a payee that had not read it never gets it. The payer's node lists the sum as too much, and its operator [pays it by hand](../../docs/guides/recovery.md#a-hub-that-went-back).
- **Cause:** The second release kept no trail, so the node cannot tell which payouts were on the lost lines.
- **Not tried:** Reading the whole statement once after the upgrade, to build the trail. It helps only if the hub has not gone back by then.
- **Test:** `settlement/payout-from-before-upgrade-stays-lost`, which is expected to fail.
