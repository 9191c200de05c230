# A slip at a standby that was undone revoked the good token

- **Found by:** Independent testing of recent fixes.
- **Showed as:** It ran with its own token, a new one, the old one by a slip, and the new one again. After a takeover the new one got 401.
- **Cause:** [The rule for a token that is put back](standbys-replaced-token-comes-back.md) let the old one count as replacing the new.
- **Fix:** A token that was itself replaced replaces none.
- **Test:** `operations/undone-slip-revokes-good-token`.
- **Cost:** None.
