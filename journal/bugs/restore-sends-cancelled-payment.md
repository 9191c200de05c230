# A restored node sent a payment that had been cancelled

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** With its replacement, 200 arrived for 100.
- **Cause:** The node allowed that lost books had sent more of a pending payment, but not that they had stopped it.
- **Fix:** A payment that comes with a restore only asks what has arrived, and ends.
- **Test:** `restores/restore-sends-cancelled-payment`. `crates/lab/tests/engine/restores.rs` has it too.
- **Cost:** Payments that were under way end short.
