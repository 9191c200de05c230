# A repeat that ended in part advises paying what the payee has

- **Found by:** [Trials of the restores' fixes](../changed-checks-17.md).
- **Shows as:** If both ends lose a streamed payment, and its repeat ends in part before the receiver's `deposit --lost`, the payee has it all and the payer is still told to pay the rest.
- **Cause:** The payment has ended when the credit comes, and nothing tells its sender of that credit.
- **Still open:** Such a payment could wait for its receiver's credits, or its advice could name the doubt. Neither has been tried.
- **Test:** `restores/partial-repeat-advises-paying-the-rest`.
