# A closed account's name opened for a newcomer, who got its invoices

- **Found by:** independent testing of the API and business features.
- **Showed as:** The new token listed the old invoice, and was paid for it.
- **Cause:** A name counted as used only if money had moved.
- **Fix:** Every closing leaves a row, and the name then opens only with `reopen`. A name that still has a freeze or a fee counts as closed too.
- **Test:** `a_name_that_never_had_money_opens_again_only_for_its_owner` in the engine's tests, and the script in `tests/bugs`.
- **Cost:** An account that was never used needs `reopen` too. One that format 2 closed is [known by its history](name-closed-before-upgrade-hands-over-invoices.md).
