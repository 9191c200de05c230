# A moved payout stopped the upgraded node

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A payout that 7ee4699c had moved to the store still stops the upgraded node, when its hub loses that line while the store is down.
- **Cause:** The payouts that a hub had lost were read as if all were on the disk.
- **Fix:** They are sent for first, and the loss is counted once they have come.
- **Test:** `tests/bugs/stores/moved-payout-still-stops-the-node.py`.
- **Cost:** The books are not reconciled with that hub until the store gives them.
