# A hub's takeover put in office a key that no config named

- **Found by:** independent testing of the operator's tools.
- **Showed as:** A standby had read a wrong `operator`, and the line was put right without a reload. At its takeover the wrong key got the office, and the real one was refused.
- **Cause:** It read the config again only after its start, which had already appointed the stale key.
- **Fix:** Until it serves, a standby reads its config whenever the file has changed.
- **Test:** The script.
- **Cost:** One `stat` in each round of a hub's standby.
