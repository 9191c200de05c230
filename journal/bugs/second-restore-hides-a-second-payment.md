# A second restore hides a payment that was made twice

- **Found by:** [Trials of the restores' fixes](../changed-checks-17.md).
- **Shows as:** If both ends lose a payment, it is paid again, and the receiver is restored once more before its `deposit --lost` is in the backup, that credit is refused. No review shows that the payer's operator has paid twice.
- **Cause:** Only a receipt that began since the latest restore counts as a second payment.
- **Still open:** Counting from an earlier restore was not taken: a new receipt between the two, which the second backup has, would then become a review out of the equity. The credit must say which restore lost its receipt.
- **Test:** `restores/second-restore-hides-a-second-payment`, `restores/second-restore-hides-a-second-payment --lost-credit`.
