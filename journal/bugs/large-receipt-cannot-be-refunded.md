# A payment over the route's cap could never be refunded

- **Found by:** independent testing against other projects' bug reports
- **Showed as:** 700 had arrived in pieces, and each refund failed with F08.
- **Cause:** A refund always went whole.
- **Fix:** It goes in the mode `auto`, as a return does, and a later try pays what is left.
- **Test:** `tests/bugs/business/large-receipt-cannot-be-refunded.py`
- **Cost:** A refund can end in part, and is then run again.
