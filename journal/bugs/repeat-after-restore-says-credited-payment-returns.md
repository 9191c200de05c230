# A repeat called a credited payment `returning`

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** The payee had its 98, and the repeat advised a new key.
- **Cause:** At a lower fee the repeat was for 99, so 98 looked short.
- **Fix:** A repeat takes the receiver's figures for what lost books sent, and its word that the payment was completed.
- **Test:** `restores/repeat-after-restore-says-credited-payment-returns`. `crates/lab/tests/engine/restores.rs` has it too.
- **Cost:** The customer pays what was taken, and the lower of the two fees.
