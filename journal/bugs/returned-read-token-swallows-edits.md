# A read token that was put back made a start drop every other edit

- **Found by:** independent testing of the fixes to the config.
- **Showed as:** A customer's leaked token, replaced in the same edit, still worked after the read token was mended.
- **Cause:** A revoked token marked the whole file as old, and it was filed without being applied.
- **Fix:** Each value is judged alone, by [one rule](../config-baseline.md), and the journal files only what it applies. A revoked token in the place of another discounts only values that the journal once had. One that is merely put back discounts none.
- **Test:** `a_read_token_that_is_put_back_stays_off_and_spoils_no_edit` in the engine's tests, and the script in `tests/bugs`.
- **Cost:** None.
