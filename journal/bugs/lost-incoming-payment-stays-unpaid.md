# A lost payment of an invoice that its payer had opened leaves it unpaid

**Open.** No fix was built.

- **Found by:** Independent testing of the core.
- **Shows as:** `deposit --lost ID --invoice ID` is refused, since the account has no such invoice. Without `--invoice` the shop gets its money.
- **Cause:** Such an invoice is sealed into its name, and enters the history with its first money. The operator's records have only its id, which does not open it.
- **Test:** `restores/lost-incoming-payment-stays-unpaid`, which is expected to fail.
