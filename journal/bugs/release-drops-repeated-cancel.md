# A review's release dropped a repeated cancel

- **Found by:** [An independent check of records](../record-check-7.md). 29c1ea05 has it too.
- **Showed as:** A payroll's row to a bureau of the same node is paid and cancelled, and a restore loses both. Made again, the row is a review, and the repeated cancel exits with 4. The operator releases the review, and a clerk takes the cancelled 100. The books add up.
- **Cause:** The receiver did not keep a cancel of a remittance that was under review.
- **Fix:** [It notes each such step](take-repeated-after-charge-is-forgotten.md). The release carries the cancel out, unless a till has asked too.
- **Test:** `restores/release-drops-repeated-cancel`.
