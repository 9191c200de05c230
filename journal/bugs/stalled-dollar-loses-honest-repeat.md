# One stalled dollar made a relay lose an honest peer's 437 at a short crash

- **Found by:** Independent checking of a record against the promises.
- **Showed as:** A neighbour with a bound of 20 got a packet onto the lane before the repeat. The relay lost 436.96, and blamed the honest sender.
- **Cause:** A repeat needed room like a new bundle, and nothing kept the last run's room for it.
- **Fix:** [Flights](../flights.md). A start gives each flight its room back, and asking needs none.
- **Test:** `peers/stalled-dollar-loses-honest-repeat`. The third release loses as much when the cap or the credit is taken. A try to crowd the repeat out by count lost nothing there.
