# A standby of the last release counted as ready for a journal that it cannot read

- **Found by:** independent testing of the operator's tools.
- **Showed as:** In a rolling upgrade, the new primary said that a takeover was possible. When it died, the old standby exited.
- **Cause:** Mirrors counted every standby that called itself warm, and the old program checks the log only once.
- **Fix:** A mirror tells an instance of this release only of standbys of this release.
- **Test:** The script, for a node and a hub.
- **Cost:** None. Mirrors of the last release cannot tell, so they are upgraded first, as the guide says.
