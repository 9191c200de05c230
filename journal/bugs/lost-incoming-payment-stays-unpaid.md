# A lost payment of an invoice that its payer had opened leaves it unpaid

**Open.**

- **Found by:** Independent testing of the core.
- **Shows as:** `deposit --lost ID --invoice ID` is refused, since the account has no such invoice. Without `--invoice` the shop gets its money.
- **Cause:** Such an invoice is sealed into its name, and enters the history with its first money. The operator's records have only its id, which does not open it.
- **Tried:** The credit opened an invoice with that id, for the credit's amount. It was built, and removed. It passed the script, but an invoice of 100 of which 40 had arrived then read as `paid`, and a shop would hand over the goods. It would also take a mistyped id.
- **Why it is open:** The books and the command are the same for 40 of 40 and for 40 of 100. The credit would have to take the invoice's amount, or its sealed name, which only the payer has. That is a new option.
- **Test:** `restores/lost-incoming-payment-stays-unpaid`, which is expected to fail.
