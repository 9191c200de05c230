# A held deposit read `returned` before it had left

- **Found by:** independent testing of settlement.
- **Showed as:** With the hub down, `review return` exited 0 and the review left the list, while the sender had nothing.
- **Cause:** The state was set when the refund was queued.
- **Fix:** The review is `returning` until the hub has paid its refund. The request waits up to 5 s for that, and then answers 202.
- **Test:** `screening.rs` of the engine's rig, and the script.
- **Cost:** The answer takes one round with the hub.
