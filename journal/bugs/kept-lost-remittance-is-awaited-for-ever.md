# A lost remittance that its receiver keeps is awaited for ever

**How it ended:** Open.

- **Found by:** Independent testing of recent fixes.
- **Shows as:** A backup has half of a remittance. The operator returns that half, and nothing leaves, since the sender wants all. The review comes back for all of it, and the operator returns that to an address of its own. The sender shows `waiting` and `coming_back` for ever.
- **Cause:** The begun return answers `OnlyPieces`, so the sender expects the money without a signed status. It then drops every status that does not go back, the new `credited` too.
- **Test:** `restores/kept-lost-remittance-is-awaited-for-ever`, which is expected to fail.
