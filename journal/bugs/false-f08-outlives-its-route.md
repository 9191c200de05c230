# A neighbour's false F08s ended a payment for good as "too large"

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** While the honest relay restarted, a payment of 20 with 30 s to go failed after 6 s.
- **Cause:** Each F08 halved the payment's packets, on every route, with no floor, and nothing restored them.
- **Fix:** Packets shrink to no less than a 256th. Before a payment ends for want of a route, it forgets what hops told it of sizes, as it forgets the routes that it avoids.
- **Test:** `tests/bugs/peers/false-f08-outlives-its-route.py`.
- **Cost:** A payment that a hop rightly finds too large, though its announcement does not say so, ends at its timeout and not at once.
