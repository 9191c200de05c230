# Receiver's erasure leaves remittance waiting

- **Found by:** Independent testing of clients.
- **Showed as:** A remittance that was paid out read `waiting` for good, once its receiver had erased the payee.
- **Cause:** The sender took a status without a name only if the money went back.
- **Fix:** It takes any decision without one. The signature still covers the id, the sender, the account and the amount. A restored receiver believes such a status as it was signed.
- **Test:** `remittances/receivers-erasure-leaves-remittance-waiting`.
- **Cost:** That receipt names no payee. A sender on 7ee4699c still refuses it.
