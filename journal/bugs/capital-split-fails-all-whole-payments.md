# Two whole payments failed when the capital covered either

- **Found by:** independent testing with a record of requests.
- **Showed as:** With a capital of 600, two payments of 400 got 300 each, and both failed with T04.
- **Cause:** The capital was split evenly between bundles that could use no part of it.
- **Fix:** The turns of [the short relay](short-relay-fails-all-whole-payments.md).
- **Test:** `lab/tests/engine/endings/little_money.rs`, which failed on 27 of 40 seeds, and `settlement/capital-split-fails-all-whole-payments`.
- **Cost:** None.
