# Lost second try is paid twice

- **Found by:** A review of the fixes for restores.
- **Showed as:** A refund or payroll row whose second try a restore has lost is paid twice if it is repeated to another node, or to a receiver on 7ee4699c.
- **Cause:** Only the node that got the try keeps its number, and one on 7ee4699c keeps none. The script shows a row, not a refund.
- **Fix:** None, and none has been tried. A plan: Let a later try wait for the backup.
- **Test:** `tests/bugs/restores/lost-second-try-is-paid-twice.py`, which is expected to fail.
- **Cost:** None.
