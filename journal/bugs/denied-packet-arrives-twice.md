# A packet that a relay denies arrives twice

- **Found by:** [The checker](checker-misjudges-a-denied-packet.md), and seed 50724 of [the random world](../random-world.md).
- **Showed as:** An outside receiver had one packet more than its payer was told.
- **Cause:** The sender believed any clear Reject from inside the mesh, and dropped its question about a connector's Reject when the payment's time ran out.
  And an honest relay on old books revived a flight whose Fulfill it had since let the next hop forget. That hop said "did not arrive", and the relay passed it on.
- **Fix:** After any Reject that neither the receiver sealed nor the node itself made, nothing more is sent and the payment does not end until the receiver has given its total.
  A total that has grown, but may hold another payer's money, goes to the operator. A node whose books may be old turns the Rejects of revived flights into R00.
  A closed account now refuses under seal, or its payer could never ask.
- **Tests:** `outside/doubt/denials.rs`.

| Option | Why not |
|---|---|
| Wait for the packet's expiry before believing an unchanged total, as after R00 | Each T04 and F08 would cost up to 15 s, and a liar can put a new expiry on a packet |
| Leave every Reject in doubt if the receiver gives no total | Rafiki gives none, so an operator would settle each full lane |
| Ask the last node, under seal, whether its client took the packet | A relay can take the mark off a packet, so that node would have to store every ILP packet for good |

No sender can stop a hop from paying a receiver with its own money: STREAM takes a sealed packet whenever it comes. So a liar can still add a packet after the receiver was asked,
or where there is no total. The payer is not charged for it.
