# An abandoned payment between two accounts of one node left its receipt open

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A payment of 400 waited at a ceiling of 150, and `--abandon` ended it as `partial`. Its receipt never said `closed`, so a shop that waited for that waited for ever.
- **Cause:** A payment that is abandoned with nothing in doubt ends without a closing. Since [another fix](own-node-refusal-is-charged.md), what the node's own receiver declines leaves no doubt.
- **Fix:** When a payment to a Tallow address of the same node ends as `partial`, its receipt is closed in the same commit.
- **Test:** `business/abandoned-home-payment-stays-arriving`.
- **Cost:** None.
