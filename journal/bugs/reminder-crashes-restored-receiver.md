# A sender's reminder crashed a restored receiver

- **Found by:** Independent testing of the random world.
- **Showed as:** The panic "it has asked".
- **Cause:** The reminder made a return into a review while a question about it was away, and the answer expected the return.
- **Fix:** An answer looks its return up first. The script then met a second crash: a reminder that added to a review gave it a new time, which listed it twice and unbalanced the books. A review now keeps its time.
- **Test:** `restores/reminder-crashes-restored-receiver`. `crates/lab/tests/engine/atomic.rs` has the second.
- **Cost:** None.
