# A new node forgot a removed peer's funded lane

- **Found by:** independent testing of settlement.
- **Showed as:** 1,000 stayed locked.
- **Cause:** A node that had ordered nothing took it that nobody had funded anything.
- **Fix:** A lane is forgotten only on the hub's present word, 5 s or more after the removal.
- **Test:** `funding/tests/endings.rs`, and the script.
- **Cost:** A removed peer stays in memory while its hub is down.
