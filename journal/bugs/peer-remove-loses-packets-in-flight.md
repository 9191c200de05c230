# Removing a peer lost what was in flight

- **Found by:** independent testing of operations.
- **Showed as:** A relay lost 79.99, and four payments stayed pending.
- **Cause:** The link was closed in the same step as the lanes.
- **Fix:** The peer is heard until its packets have ended and it has its answers, for 15 s at most.
- **Test:** `lab/tests/engine/parting.rs`, and the script.
- **Cost:** A removed peer stays connected for up to 15 s, with closed lanes.
