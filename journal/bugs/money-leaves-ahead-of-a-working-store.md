# Money left ahead of a store that was only slow

- **Found by:** Independent testing of backups.
- **Showed as:** With a store that took 1.2 s for each request, a wallet got 80 for a payment of 40 after a restore. Nothing had shown a problem.
- **Cause:** A payment waited only 2 s for a point, which takes three to five requests.
- **Fix:** Nothing is passed over. See [Restores](../restores.md).
- **Test:** `restores/money-leaves-ahead-of-a-working-store`.
- **Cost:** A store that is down stops payments outside Tallow, and returns.
