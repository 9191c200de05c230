# A maker sold its customers' money while traffic hid a loss

- **Found by:** independent checking of a record against the promises
- **Showed as:** After drift during a hub's outage, the lane showed no loss while other packets were in flight. The maker sold 4,747 KES of a customer's money.
- **Cause:** What a peer had announced beyond its due counted only until the hub showed the capture. From then on the node subtracted packets that had left later, and so could not be in it.
- **Fix:** The announcement counts for as long as the lane's `loss` lacks it. Only a bundle that was sent again can be in the capture, so only that lowers it. A peer repeats its total on each connection even if it has captured it, for a payer that has restarted. The same sum now counts against a top-up that the hub has yet to report.
- **Test:** `payments/maker-sells-loss-hidden-by-flight`, and the two tests of an announced loss in `funding/tests/own_money.rs`.
- **Cost:** A small frame for each lane that has ever earned, when a link opens.
- **Left:** `loss` and `equity` still show only what the hub proves. A peer of the second release announces nothing, so only [the node's own payments](withdrawal-outruns-a-capture.md) are allowed for.
