# The payer of a part-paid invoice that was voided was told that it had expired

- **Found by:** Independent testing of invoices, as a lead.
- **Showed as:** "the invoice has expired: ask for a new one", long before its expiry.
- **Cause:** Such an invoice is `closed`, which shared its reason with `expired`.
- **Fix:** It shares that of `void`, which payers of every release can read.
- **Test:** `outside::invoices::the_payer_of_an_invoice_that_was_voided_in_part_is_told_so`.
- **Cost:** None.
