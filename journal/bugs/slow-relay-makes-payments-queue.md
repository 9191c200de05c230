# Payments queued behind a relay with a slow disk

- **Found by:** Independent testing under overload.
- **Showed as:** With syncs of 1 s, 359 and 471 of 660 payments waited over 7 s, and few got `busy`.
- **Cause:** The corridor fell silent between answers. Each silence counted as an outage, which refuses nothing.
- **Fix:** A corridor that falls silent again before its backlog has begun is crawling, for as long as it answers at all. A payment that has waited 3 s there gets `busy`. Then 5 of 659 waited over 7 s, against 50 with [extra time](../delayed-fulfills.md) and the surges' fix alone.
- **Tried:** Refusing also those that had met a setback of their own. In the random world, a payment with no open lane then got `busy` for ever.
- **Test:** `load/slow-relay-makes-payments-queue`.
- **Cost:** Two silences in quick succession can give `busy`, [unless a hop says that the way is down](two-restarts-turn-waiting-payments-away.md).
