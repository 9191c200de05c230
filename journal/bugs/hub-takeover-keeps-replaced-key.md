# A hub's replaced operator key still worked after a takeover

- **Found by:** looking for the mistake of [second-edit-lost-at-takeover](second-edit-lost-at-takeover.md) in the hub.
- **Showed as:** The key was replaced in both configs, and the primary was stopped. The old key deposited, and the new one was refused.
- **Cause:** A hub's standby took over with the config that it had read at its own start.
- **Fix:** It reads the operator's key again as soon as it is ready.
- **Test:** The script in `tests/bugs`.
- **Cost:** None.
