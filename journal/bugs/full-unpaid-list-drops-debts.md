# A full list of unpaid packets dropped debts

- **Found by:** independent testing of the fixes to deliveries.
- **Showed as:** After 4,096 packets of 60 had met a 502, a connector delivered 50, lost its answer, and was never paid.
- **Cause:** The list was in memory, so it had a limit, and the smallest packet fell off. One outage can leave 16,384 in flight.
- **Fix:** The packets are rows of the history, linked in a list (`store/unpaid.rs`), and none is dropped. A row also keeps what the operator has paid, so a later
  reimbursement goes to that node. It used to be refused, and the sender's node kept it.
- **Test:** `connectors/full-unpaid-list-drops-debts`, `outside::doubt::a_connector_is_reimbursed_however_many_larger_packets_are_listed`,
  `packets::no_unpaid_packet_is_dropped_and_a_sender_that_leaves_too_many_is_slowed`.
- **Cost:** A look-up in the history for each packet to a client. A row costs its sender nothing, so a lane or account that leaves over 20,000 with one client is slowed
  there with T05. That also slows honest senders behind the same lane. Reimbursements of dust count too: at first they could write rows without end.
- **Not taken:** Dropping the oldest still loses debts. Refusing packets while the list is full would shut a connector until its operator came.
