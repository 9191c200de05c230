# A return that read "back to its payer" went to another account

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** After a failed `review return --to X`, an approved `review return --min 99` paid X.
- **Cause:** A later try goes by default where the last one went, and the review shows that as its return address. The words took it for the payer's.
- **Fix:** As for a refund, the words come from the order that would be paid, and the payer's address from the receipt. So they also give what is left to send, and not the whole sum.
- **Test:** `tests/bugs/requests/approver-is-told-wrong-return-address.py`.
- **Cost:** A later try to another address, or of a remainder, that waits across the upgrade may go stale.
