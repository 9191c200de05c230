# A restored hub signed a day twice

- **Found by:** Independent testing of backups.
- **Showed as:** A hub that is restored just after `ledger close` signs a second statement of the same day, with a closing balance of 1,500 where the first had 1,000, and both verify.
- **Cause:** A day was closed and signed ahead of the backup.
- **Fix:** Both wait until the backup has the close.
- **Test:** `tests/bugs/hubs/restored-hub-signs-a-day-twice.py`, and `crates/ledger/src/tests/restores.rs`.
- **Cost:** No statement is given while the backup may lack the last close.
