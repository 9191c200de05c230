# A restarted relay made a repeat of 0.01 into a bundle of 9.90

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A neighbour rejected its own bundle of 9.90 two hops on, and sent 0.01 under the same id. At each crash of that second hop it took 9.90, unblamed: 29.67 on a bound of 20.
- **Cause:** The first fix of [a repriced repeat](relay-refuses-repriced-repeat.md) raised it to its listed copy's amount, for which its payer had nothing at stake.
- **Fix:** A repeat is never raised.
- **Test:** `peers/repeat-is-inflated-to-a-rejected-bundle`.
- **Cost:** A relay bears a fall of the price again.
