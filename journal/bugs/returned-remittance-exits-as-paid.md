# Returned remittance exits as paid

- **Found by:** Independent testing of remittances.
- **Showed as:** `payment`, `pay` and `pay --file` all exit with 0 for a remittance of 20 USD that was returned and is back in the account.
- **Cause:** Exit codes read only `state`.
- **Fix:** They read the one outcome.
- **Test:** `tests/bugs/remittances/returned-remittance-exits-as-paid.py`.
- **Cost:** None.
