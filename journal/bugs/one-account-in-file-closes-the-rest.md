# An account that is added to a file without accounts closes all the others

- **Found by:** running a node and a hub on three machines by the manual.
- **Shows as:** A connector's account is added to a file from `settings export --no-accounts`. Applying it closes `main` and every customer's account, with their money in them.
- **Cause:** Whether a file spoke for all accounts was inferred from its listing any. Its version was current, so nothing conflicted.
- **Fix:** The file says so. A whole export writes `all_accounts = true`, and no other file closes an account.
- **Test:** `operations/one-account-in-file-closes-the-rest`.
