# After a handover, a command on the first machine gave no way on

- **Found by:** Independent testing of the guides.
- **Showed as:** Exit 1, with "this instance is a standby".
- **Cause:** `init` leaves each API on loopback, so the first machine cannot reach the second's, and nothing said so.
- **Fix:** The error says that the primary serves, and names `api.other_urls`. The guide to failing over has the step. An API is not opened beyond loopback unasked.
- **Test:** `operations/command-does-not-follow-handover`.
- **Cost:** None.
