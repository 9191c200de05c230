# A token that only a standby had came back with its old config

- **Found by:** Independent testing of recent fixes.
- **Showed as:** After a rotation, the old config and a takeover, the replaced token worked and the new one was revoked.
- **Cause:** A standby cannot journal. Its first start revoked all tokens that it had run with, but for the present one.
- **Fix:** The present one counts as revoked if the folder shows that a good token had replaced it.
- **Test:** `operations/standbys-replaced-token-comes-back`, also with `--no-upgrade`.
- **Cost:** A token that a standby has dropped by a slip cannot be put back, as at a primary.
