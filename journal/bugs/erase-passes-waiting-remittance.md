# `erase` passed a remittance that still waited

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** Its later receipt read as forged, and a restored receiver could pay it out after it was refunded.
- **Cause:** `check_erasure` did not see sent remittances. Their later statuses are stored with an erased payee, which breaks the signature.
- **Fix:** The command first has the history read for them, which also finds those of earlier releases. No receiver may hold up an erasure for ever, so `--even-unclaimed` skips that. It is safe: a restored receiver puts its own copy of the payee back before it verifies its status.
- **Test:** `restores/erase-passes-waiting-remittance` and `restores/erased-sender-cannot-prove-a-cancellation`.
- **Cost:** An erasure reads the whole history, and needs the store if some of it is there.
