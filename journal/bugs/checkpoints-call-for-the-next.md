# Each checkpoint of a tiny log called for the next

- **Found by:** The random world: seed 9101638 at 7ee4699c, and 600245 at 15ec87d0, which did not end in five minutes.
- **Showed as:** A simulated process with `log_bytes` of 1,024 took checkpoints without a pause, and refused payments since its journal was behind.
- **Cause:** A batch takes a piece of a checkpoint that is as large as its own records. But it also carries the roster, which was several times a piece of 64 bytes. So writing a checkpoint made the log long enough for another. Real pieces have 32 KiB, so only the simulator met this.
- **Fix:** A piece is also at least as large as the roster.
- **Test:** `a_checkpoint_in_tiny_pieces_does_not_call_for_the_next` in `crates/journal/tests/recovery`.
- **Cost:** None.
