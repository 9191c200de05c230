# A node with a gateway never started again after a stall of its direct connections

- **Found by:** independent testing of the journal.
- **Showed as:** "waiting for the mirrors to answer" for ever, with both mirrors up.
- **Cause:** a checkpoint's new base goes on the direct connection, and later batches overtook it through the gateway. So the own disk had the newer base and the mirrors the later tip. The download began from the own log, threw the result away for its base, and began again.
- **Fix:** a gateway carries batches only once the base is durable at that mirror. A start compares logs by epoch and tip alone, since an earlier release may have left two bases.
- **Test:** `gateways::a_start_follows_a_stall_of_the_direct_connections_at_any_moment` in `crates/journal/tests/recovery`.
- **Cost:** the few commits after each checkpoint go directly.
- **Tried first:** the test without a checkpoint of many batches, which passed: a stall also keeps a new checkpoint from beginning.
