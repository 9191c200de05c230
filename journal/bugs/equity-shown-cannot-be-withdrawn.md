# The equity that the books showed could not be withdrawn

- **Found by:** independent testing of settlement.
- **Showed as:** The withdrawal waited for ever for two cents.
- **Cause:** Each lane's parts of a cent counted, though no hub can move them.
- **Fix:** They cannot be withdrawn, and on closed lanes they are no equity.
- **Test:** `funding/tests/own_money.rs`, and the script.
- **Cost:** None.
