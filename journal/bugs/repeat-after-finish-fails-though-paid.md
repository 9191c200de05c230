# A lost payment failed when it was repeated after `restore --finish`

- **Found by:** Independent testing of remittances.
- **Showed as:** `failed`, with 10 USD arrived, while its receiver was down.
- **Cause:** A new key counted as a possible repeat only until the finish.
- **Fix:** It does so for a day longer, and ends short only by its receiver's word.
- **Test:** `restores/repeat-after-finish-fails-though-paid`. `crates/lab/tests/engine/restores.rs` has it too.
- **Cost:** During that day, a payment to a receiver that cannot be reached stays pending until it answers or the operator settles it. An expired quote gives `failed`, and not a refusal.
