# A refused payout shut a node out of its hub

- **Found by:** Independent testing of hubs.
- **Showed as:** A node shuns for good a hub whose snapshot lacks only 1 refused payout, while the hub shows no problem and takes a deposit of 50 for it that is not credited.
- **Cause:** The node counted a batch that moved nothing as confirmed, and the mark did not.
- **Fix:** Such a batch counts as a decision, so the hub stops and says why.
- **Test:** `tests/bugs/hubs/refused-payout-shuts-node-out-of-put-back-hub.py`.
- **Cost:** A record for each such batch.
