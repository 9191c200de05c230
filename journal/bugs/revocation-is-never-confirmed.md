# The repeat of a revocation exited with 3

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** `token revoke` exited with 4 while the store was down, and then said that there was no such token.
- **Cause:** The command could not tell a revoked name from a mistyped one.
- **Fix:** It looks for the revocation in the latest page of the node's actions. A mistyped name still exits with 3. So do the repeats at a hub, and those of `peer close`, `peer remove` and `account remove`.
- **Test:** `tests/bugs/restores/revocation-is-never-confirmed.py`.
- **Cost:** One more request for a name that is gone.
