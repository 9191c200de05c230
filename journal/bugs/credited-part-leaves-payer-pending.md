# A credit for part of a payment left its payer pending

- **Found by:** Independent testing of [the fix](credited-lost-row-is-paid-again.md) that brought it.
- **Showed as:** A payer had sent 30 of 100, and had every answer. Its payee was restored, and credited the 30. The payment never ended, and the guide's charge took 100.
- **Cause:** The receiver refused every closing while a credit exceeded its books.
- **Fix:** It refuses only a payer that has counted nothing, or whose whole exact or atomic amount was credited. The refusal names the credit.
- **Test:** `restores/credited-part-leaves-payer-pending`.
- **Cost:** None.
- **What followed:** [That was too narrow](credited-whole-reads-as-partial.md).
