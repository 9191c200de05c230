# A restored standby never joined

- **Found by:** Independent testing of hubs.
- **Showed as:** After a restore by the guide, the standby that is started last never joins, so the hub has 0 standbys, and neither instance's status shows a problem.
- **Cause:** The guide's `init` makes new mirrors and a config with no standby, and the guide then started the saved standby, which knows only the old mirrors.
- **Fix:** The guide adds the standby anew, or restores with every saved config. Until its next start, a restored process whose books had a standby reports that it has none. The saved standby cannot be made to join, since the old mirrors' keys are gone.
- **Test:** `tests/bugs/hubs/restored-standby-never-joins.py`.
- **Cost:** None.
