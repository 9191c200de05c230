# An export for one account had every customer's lines

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** `export transactions --account amina` exited with 0, and listed all accounts.
- **Cause:** `--account` was shared by all commands, and most ignored it.
- **Fix:** That of [withdraw-for-a-customer-takes-capital](withdraw-for-a-customer-takes-capital.md): a command refuses an option that it does not use.
- **Test:** `tests/bugs/clients/export-for-one-account-has-all.py`.
- **Cost:** None.
