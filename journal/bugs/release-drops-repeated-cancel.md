# A review's release drops a repeated cancel (open)

- **Found by:** [An independent check of records](../record-check-7.md). 29c1ea05 has it too.
- **Shows as:** A payroll's row to a bureau of the same node is paid and cancelled, and a restore loses both. Made again, the row is a review, and the repeated cancel exits with 4. The operator releases the review, and a clerk takes the cancelled 100. The books add up.
- **Cause:** Seen only from outside. The receiver does not keep a cancel of a remittance that is under this review.
- **Tried:** Nothing, for lack of time. It holds if the operator returns the review, or the cancel is asked again before a take.
- **Test:** `restores/release-drops-repeated-cancel`, which is expected to fail.
