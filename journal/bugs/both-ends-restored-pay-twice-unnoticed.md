# A payment that both ends had lost was paid twice, and neither operator was told

- **Found by:** A record of clients' requests, with two sites lost together.
- **Showed as:** The payer's repeat crossed the mesh again. Both customers ended right, the payer's operator was 100 short, and the payee's 100 ahead. The payee's `deposit --lost` was refused, since the books had the receipt.
- **Cause:** Only one order of the two operators' steps was handled: a payment that came after the credit became a review.
- **Fix:** A credit for a receipt that another node began after the restore credits nothing more, and opens a review of the first payment in `_node`. And until its finish, a restored receiver does not tell a restored sender that nothing arrived, so a repeat that only asks always comes after the credit.
- **Two more of its kind** showed under load once that was fixed. A remittance that arrived again was open to a new till, though the first had repeated its take, and the cash went out twice. Its takes are now noted if its sender has been restored too. And a return that both ends had lost was credited by hand and then sent again. Its bundles now say that they may repeat one, and the other end holds it for review.
- **Not taken:** To refuse a restored sender's money until the receiver's finish would prevent the second payment. But the sender cannot tell a repeat from a new order, so each of its new payments to that node would time out.
- **Limits:** If the receiver's backend never heard of the first payment, nobody credits it, and nothing shows. Under load, with the store down for 4 s, that left five remittances unnamed: the test's operator credited only those that had been paid out. Whether a receipt began after the restore goes by the node's clock.
- **Under load:** Six runs lost two nodes together. The four with a working store ended with every balance and equity right, but none of them paid anything twice. One with the store down for 4 s and no remittances opened eight such reviews, and left three payments for the operator's charge. The sums that it got wrong match those three, whose limit was charged or whose arrival was not counted. Repeats across currencies also delivered at the new price. The sixth is the run under Limits.
- **Test:** `restores/both-ends-restored-pay-twice-unnoticed`, `remittance-that-both-ends-lost-is-paid-out-twice` and `return-that-both-ends-lost-is-given-twice`. The random world puts only one node back, so `lost_receipts.rs` there checks only the receiver's credit.
