# Restored sender misses plain return

- **Found by:** Independent testing by a record of clients' requests.
- **Showed as:** An atomic payment with no payee that came back in its sender's lost window still reads as arrived. The guide's credit mends the balance.
- **Cause:** A restored sender asks only about payments that have a status, and one with no payee has none.
- **Fix:** None. To ask about these too was thought through and not built. A receiver needs a new answer, which 7ee4699c cannot give. None is ever final, so every atomic payment in the history would be asked about, ahead of the remittances.
- **Test:** `tests/bugs/restores/restored-sender-misses-plain-return.py`, which is expected to fail.
- **Cost:** None.
