# A peer that released a cent was no longer seen to withhold the rest

- **Found by:** reading the fixes to settlement, and independent testing with hostile peers.
- **Showed as:** Its hold counted as money that the node could withdraw or sell, and no other peer was asked in its place.
- **Cause:** Any release cleared `withheld`, and ended the request.
- **Fix:** A release lowers `withheld` by its amount, and answers a request only if it is at least half of what is left to release.
- **Test:** `funding/tests/reclaiming.rs`, and the script `cent-releases-hold-up-payout`.
- **Cost:** None.
