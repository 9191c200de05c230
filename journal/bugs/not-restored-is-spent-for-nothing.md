# With a standby, `not-restored` was deleted and the node still waited for its hub

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** A site rebooted in a hub's outage. The operator created the file and restarted the primary, as told. The standby took over meanwhile and waited, and the old primary deleted the file and stood by.
- **Cause:** Only a start looked for the file, and a restart can move the wait to another instance.
- **Fix:** The instance that waits looks for it too, and the advice asks for no restart.
- **Test:** `journal/not-restored-is-spent-for-nothing`.
- **Cost:** None. A start still deletes the file in any role, so that no snapshot has it.
