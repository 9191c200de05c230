# A restart ended a hub's wait for its nodes

- **Found by:** independent testing of the fix that lets nodes rejoin a hub.
- **Showed as:** The same 100 was withdrawn twice.
- **Cause:** The first start made its mirrors witnesses, and the wait was only in memory.
- **Fix:** The hub waits at every start until money has moved since the doubtful one, which its runs show. Runs in which none moved do not make the data younger. A node is on the roll from the moment that its account opens.
- **Test:** `funding/tests/restores.rs`, and the script.
- **Cost:** An idle hub may wait at a plain restart too.
