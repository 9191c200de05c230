# A receipt that was screened midway could be refunded only in part

- **Found by:** a reading of the journal's admitted faults
- **Showed as:** After the release, the refund of the rest got 409.
- **Cause:** The amount had grown, and the key of the complete try had not changed.
- **Fix:** A series goes on to its next key whenever its tries have sent less than has arrived.
- **Test:** `tests/bugs/business/refund-after-midway-screening.py`
- **Cost:** None.
