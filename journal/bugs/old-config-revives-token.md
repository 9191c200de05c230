# An old config beside an intact data folder revived a replaced token

- **Found by:** independent testing of the faults that the journal had admitted.
- **Showed as:** The token worked, a hold went up, and a customer was closed.
- **Cause:** Every difference was an edit.
- **Fix:** The history keeps a hash of each replaced token. A file that has one is old: a reload of it is refused, and a start takes no edit from it. The admin and read tokens count too, and stay off.
- **Test:** `a_revoked_token_shows_a_config_to_be_old_beside_its_own_folder` in the engine's tests, and the script in `tests/bugs`.
- **Cost:** A row of history for each replaced token. After a restore, a replaced admin token must be replaced again before commands work.
