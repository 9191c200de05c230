# A sender takes back the pieces of a remittance that it knows to be `taken`

- **Found by:** Independent testing of the fixes to remittances.
- **Trigger:** The store fails amid the pieces, a clerk takes the remittance, and the site is lost. The operator returns the review of `_node`.
- **Cause:** `hear_word` (payments/statuses.rs) accepts `OnlyPieces` for any status that is not `is_decided`, and `Taken` is not.
- **Brought by a fix:** No, but 06223296 leaves it open.
- **Fix:** None has been tried.
- **Test:** `remittances/taken-remittances-pieces-go-back`, which is expected to fail.
