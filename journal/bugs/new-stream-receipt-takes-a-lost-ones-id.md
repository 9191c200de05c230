# After a restore, a new STREAM payment gets a lost receipt's id

**Open** if the payment comes before the credit.

- **Found by:** Independent testing of the core, also as `stream-with-lost-middle-cannot-be-credited`.
- **Showed as:** 40 were paid and lost, and 25 then came to the same address. The credit of the 40 was refused as if the books had it. With the credit first, a refund of the 25 sent 40. A stream that went on over the restore stayed 50 short.
- **Cause:** A receipt is named by its address and the count of closed ones, which a restore winds back.
- **Fix:** [A credit ends its receipt](credited-stream-packet-arrives-again.md), so later money has another id. If money may have come under the id since the restore, the credit is refused, with that reason and the way on.
- **Why the rest is open:** Take a lost receipt of 40, and a packet of 40 after the restore. In one history the first Fulfill reached the sender, which now pays more. In the other it did not, and the sender tries again.
  The restored books, the packet and the operator's records are the same. The credit must be 40 in one and nothing in the other, so the receiver alone cannot say.
- **Tried:** New ids after each restore: money to an old address began a new series of receipts, which carried on the stream's total. It was built, and removed.
  - It passed the strict form of `new-stream-receipt-takes-a-lost-ones-id`.
  - In the second history it accepted the credit, so the shop had 80 of a payment of 40. `restores/credited-stream-packet-arrives-again --payer-first` now holds that history.
  - It gave the shop 150 of the 100 in `stream-with-lost-middle-cannot-be-credited`. It had been expected to pass that. There the operator's total includes the money since the restore, and in the first script it does not. The restored node cannot see which is meant, since whether the payer had closed is lost too.
  - A screened receipt from the backup no longer got its later money, which became a second review.
- **Not built:** After a restore each peer lists the bundles for which it lacks an answer. If none lists a lost one, the second history is ruled out for money that came over a lane. An ILP client gives no such list, a busy node always has such bundles, and the operator's total would still have two meanings.
- **Test:** `restores/new-stream-receipt-takes-a-lost-ones-id` and `restores/stream-with-lost-middle-cannot-be-credited`. Their `--strict` forms are the finder's, and are expected to fail.
- **Cost:** An open receipt that began after the restore used to take a total. That was right only if the operator knew to add both parts.
