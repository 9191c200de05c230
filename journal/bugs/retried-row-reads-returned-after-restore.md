# After a restore, no repeat finds the second try of a returned row, so its customer is never charged

- **Found by:** Independent testing of the fixes to remittances.
- **Trigger:** A row's return and its second try are both lost. The operator credits the return and runs `--accept 0`, as the guide says.
- **Cause:** `standing` makes `given_up` `abandoned`, and `coming_back` `returning`. `Tries::of` stops at both, so it never asks about try 2.
- **Brought by a fix:** Yes, 06223296.
- **Fix:** None has been tried.
- **Test:** `remittances/retried-row-reads-returned-after-restore`, which is expected to fail.
