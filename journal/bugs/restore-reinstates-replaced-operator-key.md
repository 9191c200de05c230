# A restore put a replaced operator's key back

- **Found by:** Independent testing of hubs.
- **Showed as:** A hub that is lost within 5 s of `ledger operator` is restored with the replaced key in office, which then creates 5,000 USD, while the new key cannot even read `status`.
- **Cause:** The change was confirmed ahead of the backup, and a restored hub took the ledger's key.
- **Fix:** A new key, a revocation and a rejection are confirmed once the backup has them. The start after a restore puts the config's key in office, unless the ledger knows it as a former operator's or a member's.
- **Test:** `tests/bugs/hubs/restore-reinstates-replaced-operator-key.py`.
- **Cost:** These exit with 4 while the store is down.
