# A packet that a hop halved is counted at its minimum, if an outside receiver takes it

**Open.**

- **Found by:** A second reader of a changed test.
- **Shows as:** 5 of 10 arrive, and the receiver takes them against STREAM's rules. The payment is `partial` with F04 and the receiver's figure, but its `delivered` is the minimum of 9.
- **Cause:** To take a packet is to accept its minimum, so `delivered` never counts less. That is the fix of [complete-under-its-minimum](complete-under-its-minimum.md).
- **Why no fix exists:** Take two runs of 10 with a minimum of 9. In one a hop halves the packet, and the receiver takes the 5. In the other the receiver gets all 10 and reports 5.
  Both answer with the right preimage and a sealed amount of 5, and on real processes both payments read the same. The first needs 5 as `delivered`, and `peers/complete-under-its-minimum` demands at least the minimum of the second.
  Either receiver has broken the protocol, and the payment shows both statements.
- **Built, and dropped:**

  | Attempt | Result |
  |---|---|
  | Count the receiver's figure | The strict script held. `peers/complete-under-its-minimum` then showed 0.50 delivered where 50 had arrived |
  | Probe before the first packet, and stop if the probe brings under the minimum | Against a hop that halves everything, the payment failed with nothing sent. A hop that let the probe through whole brought back 9 delivered for 5. It costs each outside payment a round trip |

- **Test:** `connectors/halved-packet-is-counted-at-its-minimum --strict`, which is expected to fail. The plain form bounds the harm, and must hold.
