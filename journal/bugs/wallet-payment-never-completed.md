# One 429 left a wallet's incoming payment uncompleted

- **Found by:** independent testing against other projects' bug reports and specifications.
- **Showed as:** The payment was complete, and the wallet heard of it only at the expiry.
- **Cause:** The node asked once, and only if the caller was still waiting.
- **Fix:** A task waits for the payment's end, and asks until the wallet agrees, refuses for good, or the incoming payment expires. A failure is logged. A wallet's 429 or 503 reaches the caller as `busy`.
- **Test:** `tests/interop/open-payments.test.js`.
- **Cost:** The task does not outlive a restart.
