# A sender took back the pieces of a remittance that it knew to be `taken`

- **Found by:** Independent testing of the fixes to remittances.
- **Showed as:** 999.48 of 1,010 was given back after the receiver's restore, though a clerk had taken it.
- **Cause:** `hear_word` accepted `OnlyPieces` for any status that was not final.
- **Fix:** It accepts that only while the remittance waits.
- **Test:** `remittances/taken-remittances-pieces-go-back`.
- **Cost:** If nothing was handed over after all, the receiver's operator must return the pieces with `--to`.
