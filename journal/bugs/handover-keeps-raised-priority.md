# A busy primary kept its raised priority after a handover

- **Found by:** Reading the code against Linux.
- **Showed as:** The standby that it became had the nice value -5 on every thread, for good.
- **Cause:** A nice value outlasts `exec`, and the next program took it for the operator's.
- **Fix:** The process records that it has raised its priority, and lowers it when its run ends.
- **Test:** `operations/handover-keeps-raised-priority`.
