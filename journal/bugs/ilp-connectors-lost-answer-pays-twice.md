# A broken connection behind `ilp-connector` paid a receiver twice

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** The receiver had 4,994.50 KES, and the payment ended `complete` with 2,497.25.
- **Cause:** That connector reports any failure of its transport as F02, which counted as a refusal.
- **Fix:** Such a Reject leaves the packet in doubt. It is known by its message, which is all that tells it from a missing route.
- **Not built:** Doubting every F02. Wallets say it of each incoming payment that is complete or has expired, and all of those would need the operator.
- **Test:** `tests/interop/lost-answer.test.js`, with the real packages.
- **Cost:** Such payments wait for the operator. The connector gave a Reject, so its packet is not listed as unpaid.
