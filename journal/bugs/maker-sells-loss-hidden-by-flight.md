# A maker sells its customers' money while traffic hides a loss

**Still open.**

- **Found by:** independent checking of a record against the promises
- **Shows as:** After drift during a hub's outage, the lane shows no loss while other packets are in flight. The maker sold 4,747 KES of a customer's money. A busy lane hid the loss for over 20 s.
- **Cause:** By reading: `Lane::foretold_loss` is zero once the hub shows the capture. `Lane::loss` then subtracts packets that left after the capture was announced, and so cannot be in it.
- **Not tried:** Counting what the announced capture exceeds the carried total by, also after the hub has shown it.
- **Test:** `payments/maker-sells-loss-hidden-by-flight`, which is expected to fail.
