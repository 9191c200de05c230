# A restored receiver returned the pieces of a remittance that it had paid out

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** 999.48 of 1,010 went back by themselves.
- **Cause:** Pieces from the backup ended by their date, as if the last had never come.
- **Fix:** They become a review, which only the operator sends back.
- **Test:** `restores/restored-pieces-return-a-paid-out-remittance`. `crates/lab/tests/engine/atomic.rs` has it too.
- **Cost:** A payment that really fell short waits for the operator too.
