# What a peer had earned and released counted as equity

- **Found by:** independent testing with a lying peer.
- **Showed as:** 2,000 of false equity was withdrawn.
- **Cause:** Exposure stops at zero, so the debt was on no side of the sheet.
- **Fix:** The sheet has `owed_to_peers`.
- **Test:** `funding/tests/own_money.rs`, and the script.
- **Cost:** A term in the sheet's sum, which is zero with honest peers.
