# A packet that had arrived was not counted if its reimbursement was written off

- **Found by:** A lead from independent testing.
- **Showed as:** The receiver had confirmed 50 and the account had paid for some pieces of the reimbursement, but the payment ended with a `delivered` of 0.
- **Cause:** A packet was counted only when all of it had been charged.
- **Fix:** A write-off counts what the receiver has confirmed, as a charge does.
- **Test:** `outside::doubt::offers::a_packet_that_arrived_counts_as_delivered_though_its_reimbursement_is_written_off`.
- **Cost:** None.
