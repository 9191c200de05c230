# An older sender moved a loss to an honest lane

- **Found by:** Independent testing of the fixes for load.
- **Showed as:** With a sender of 7ee4699c, a slow receiver cost 69.99 USD between two honest relays.
- **Cause:** A hop asked only whether its own source could wait.
- **Fix:** [Only the sender begins a grant of time](delayed-swap-blames-honest-relay.md).
- **Test:** `peers/older-sender-moves-loss-to-honest-lane`.
- **Cost:** With an older node on the route, the last relay still loses, on the slow receiver's lane.
