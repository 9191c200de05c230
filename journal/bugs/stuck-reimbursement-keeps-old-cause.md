# A doubt kept its first cause once only the connector's money kept it open

- **Found by:** Tracing the random world's seed 3012917, whose failed check had [another cause](../seeds-of-money.md).
- **Showed as:** An outside payment was reported in doubt, since "the receiver has not said whether it arrived". The receiver's total then showed the packet, but no route could reimburse the connector. The payment went on giving the old cause, so its operator could write off a packet that was known to have arrived. After an operator's charge it likewise still said "ask the receiver". The amounts were right.
- **Cause:** A doubt is reported once, and the words for a stuck reimbursement were part of that report. Only a total that settled nothing replaced the first words.
- **Fix:** A stuck reimbursement replaces them too, by the same function. A charge has words of its own, which stay true after the payment has ended. A payment that its operator abandoned before any report keeps its cause.
- **Test:** `a_reported_doubt_says_so_once_only_its_reimbursement_keeps_it_open`, for a total and for a charge, and across a restart.
- **Cost:** One more record for such a payment. The new words show on reading it, and come with no event of their own.
