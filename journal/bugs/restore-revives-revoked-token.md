# A restore brought a revoked token back

- **Found by:** Independent testing of the guides.
- **Showed as:** The token paid out 100 USD.
- **Cause:** A revocation was confirmed once the mirrors had it.
- **Fix:** Whatever can take a power away acts at once, and is confirmed once the backup has it. With the store down it gets 503, or exit 4.
- **Test:** `restores/restore-revives-revoked-token`. The random world has a freeze.
- **Cost:** Up to a quarter of a second and one upload for each such request.
