# A packet that a hop halved is counted at its minimum, if an outside receiver takes it

**Open.**

- **Found by:** A second reader of a changed test.
- **Shows as:** 5 of 10 arrive, and the receiver takes them against STREAM's rules. The payment is `partial` with F04 and the receiver's figure, but its `delivered` is the minimum of 9.
- **Cause:** To take a packet is to accept its minimum, so `delivered` never counts less. That is the fix of [complete-under-its-minimum](complete-under-its-minimum.md).
- **Why no fix exists:** A receiver that gets all 10 and reports 5 sends the same bytes, and `peers/complete-under-its-minimum` demands 9 or more of that one. No figure is right for both.
  Either receiver has broken the protocol, and the payment shows both statements.
- **Tried:** Counting the receiver's figure. The strict script held, and `peers/complete-under-its-minimum` then showed 0.50 delivered where 50 had arrived.
- **Test:** `connectors/halved-packet-is-counted-at-its-minimum --strict`, which is expected to fail. The plain form bounds the harm, and must hold.
