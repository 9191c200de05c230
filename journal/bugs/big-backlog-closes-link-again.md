# A link with over 8 MiB of unanswered bundles closed at each reconnection

- **Found by:** independent testing of the faults that the journal admitted.
- **Showed as:** The link carried nothing for 15 s after its peer restarted.
- **Cause:** All were sent again in one round, past the connection's limit.
- **Fix:** They are sent again as the link's window has room.
- **Test:** The script.
- **Cost:** A large backlog takes some round trips.
