# Erase passes waiting remittance

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** `erase` at a sender passes a remittance that still waits, so its receipt reads as forged, and a restored receiver can pay it out after it was refunded.
- **Cause:** `check_erasure` does not see sent remittances, and later statuses are stored with an erased payee, which breaks their signature.
- **Fix:** None, and none has been tried. A plan: Refuse while a sent remittance has no final status.
- **Test:** `tests/bugs/restores/erase-passes-waiting-remittance.py`, which is expected to fail.
- **Cost:** None.
