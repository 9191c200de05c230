# A relay that changed a packet's mark had its reimbursement refused for good

- **Found by:** independent testing as a dishonest peer.
- **Showed as:** A relay changed `Once` to `Repeatable`. The connector delivered 40 and its answer was lost. The customer was charged, the payer's node kept the money, and the connector had nothing.
- **Cause:** Nothing authenticates the mark, and it decided the row's id. The last node looked only under the id of a marked packet, and signed that no client was owed.
- **Fix:** A listed packet without the mark is found by its condition and destination too. Of several copies the largest is paid, so a crumb cannot take its place. No refusal is final while such a copy is in flight.
- **Test:** `outside::doubt::offers::a_relay_that_unmarks_a_packet_cannot_void_its_reimbursement`, the two tests after it, and `peers/relay-unmarks-packet-voids-reimbursement`.
- **Cost:** One more small row for each such packet. The last node still cannot match a packet whose destination a relay changed, which stays listed, or an unmarked one that its client clearly rejected.
