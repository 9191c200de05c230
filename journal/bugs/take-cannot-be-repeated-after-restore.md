# A second clerk took a payment after a restore

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** The first clerk's repeat was refused, and another key then got 200.
- **Cause:** A `take` was confirmed ahead of the backup, and its repeat left no trace.
- **Fix:** It waits for the backup, or with the store down for its sender's record. A repeat during a restore still gets 429, but keeps the payment for its key. If two keys ask, the operator decides. To confirm a repeat at once would confirm a second clerk who came first.
- **Test:** `restores/take-cannot-be-repeated-after-restore`. `crates/lab/tests/engine/restores.rs` has it too.
- **Cost:** With the store down, a payment that names no payee cannot be taken.
