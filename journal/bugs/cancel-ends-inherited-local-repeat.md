# A cancel ended a local remittance that the backup had under way

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** It was paid out in the lost window. After the restore its sender cancelled it, and kept the money.
- **Cause:** A cancel was refused only for a quoted payment that had been repeated.
- **Fix:** [That for a swap](cancel-ends-inherited-local-payment.md) covers it.
- **Test:** `restores/cancel-ends-inherited-local-repeat`.
- **Cost:** None beyond that fix's.
