# A credit that was repeated with `--invoice` paid no invoice

- **Found by:** Independent testing of the later fixes to restores.
- **Showed as:** Exit 0, and the invoice then took a second payment.
- **Cause:** The new `deposit --lost` did not compare a repeat's invoice.
- **Fix:** A repeat that names another is refused.
- **Test:** `restores/lost-credit-ignores-added-invoice`.
- **Cost:** To add one, reverse the credit and make it again.
