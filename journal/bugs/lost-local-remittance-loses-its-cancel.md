# A local remittance that was lost together with its cancel was paid out

- **Found by:** Independent testing of fixes. The fix for [one that the backup had](cancelled-local-remittance-is-paid-out.md) missed it.
- **Showed as:** The remittance and its cancel were both repeated before the finish. Nothing went back, and a clerk took it and paid it out. A bureau's `remittance return` went the same way.
- **Cause:** Requests were noted only for the reviews that the backup had. The repeat's review was newer.
- **Fix:** During a restore a cancel, return or `take` is noted for any remittance from this node, and the finish treats it as one that the backup had.
- **Test:** `restores/lost-local-remittance-loses-its-cancel`, and `contested-local-remittance-waits-for-operator` with `--lost` and `--uncontested`.
- **Cost:** A local remittance that is new during a restore cannot be told from a repeat, so it too can become a review at the finish.
