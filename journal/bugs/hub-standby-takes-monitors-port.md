# A hub's standby could not start beside its primary

- **Found by:** independent testing of the operator's tools.
- **Showed as:** It exited with "Address already in use".
- **Cause:** `init-standby` copied `monitor.listen`. An address of the primary's own interface would not bind on another machine either.
- **Fix:** The monitor is placed as a node's API is, on the standby's next port.
- **Test:** The script in `tests/bugs`.
- **Cost:** A new standby's monitor need not have the primary's port.
