# Late crumbs keep an honest peer's doubts from being judged

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** For a cent a minute, a neighbour keeps what a restart put in doubt of an honest peer's from being cleared. That peer's hold stays smaller, and it keeps its cap for other routes. No money is lost.
- **Cause:** Each new doubt starts the trial of the next hop's lane again, so that the next hop has time to capture for it.
- **Not built:** To judge the older doubts meanwhile. The hub does not say which bundle a capture is for, so they would be blamed for the newer ones' loss, and the neighbour would go free.
- **Fix:** [Flights](../flights.md) have no trials. Each ends with its own answer, so a restart that loses nothing leaves nothing in doubt.
- **Test:** `peers/late-crumbs-put-off-honest-trial`.
