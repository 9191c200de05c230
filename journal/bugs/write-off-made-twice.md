# A write-off whose answer was lost was made twice

- **Found by:** a review of what the journal admitted, shown by independent testing.
- **Showed as:** 400 written off for 200.
- **Cause:** It had no idempotency key.
- **Fix:** It takes one. The command makes one, asks once more by itself, and names it if that fails too.
- **Test:** `lab/tests/engine/operator.rs`, and the script.
- **Cost:** The command needs a node of this release.
