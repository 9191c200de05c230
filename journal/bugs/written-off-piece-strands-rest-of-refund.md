# A written-off piece kept the rest of a refund from its payer

- **Found by:** independent testing of the clients
- **Showed as:** 428.57 of a refund of 3,000 was written off. The other 2,571.43 could never be sent to the payer.
- **Cause:** Any try with a write-off barred its address, as was right while a refund went whole.
- **Fix:** Only the amount that was written off is held back from that address.
- **Test:** `tests/bugs/business/written-off-piece-strands-rest-of-refund.py`
- **Cost:** None.
