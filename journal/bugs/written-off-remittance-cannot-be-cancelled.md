# Written off remittance cannot be cancelled

- **Found by:** Independent testing of remittances.
- **Showed as:** The cancel of a written-off remittance of 20 USD gets 200 and does nothing: it stays `waiting`, and a clerk then takes it.
- **Cause:** Only a `complete` payment's cancel reached the receiver.
- **Fix:** So does that of an abandoned one that has ended.
- **Test:** `tests/bugs/remittances/written-off-remittance-cannot-be-cancelled.py`.
- **Cost:** None.
