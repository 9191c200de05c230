# A crumb took the reimbursement of an unmarked packet that was still in flight

- **Found by:** independent testing of recent fixes.
- **Showed as:** A relay took a packet's mark off, and the connector delivered 40 and hung. The relay sent a marked copy of a billionth, and told the payer R00. The customer was charged 40, and the connector got a billionth.
- **Cause:** The last node looked for an unmarked copy in flight only if it owed for no other copy.
- **Fix:** It answers that the packet is still in flight while an unmarked copy is out that is larger than the one it would pay.
- **Test:** `outside::doubt::offers::a_crumb_does_not_take_the_reimbursement_of_an_unmarked_packet_in_flight` and `peers/crumb-takes-reimbursement-of-packet-in-flight`.
- **Cost:** A relay can delay a reimbursement with larger copies, as it can by dropping it. If a larger copy's answer is lost too, that copy is paid, and [the real packet stays listed](larger-copy-takes-reimbursement.md).
