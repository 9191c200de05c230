# A loss during a restart raised no alert

- **Found by:** Independent testing against other backup tools' bug reports.
- **Showed as:** A store that loses every object while its hub restarts is filled again with 0 objects counted as lost, and no problem in `status`.
- **Cause:** A keeper missed only what its own run had seen.
- **Fix:** Its first round checks the latest point. A store with none has lost it, if the journal has had a backup and `backup set` has not marked the store as new.
- **Test:** `tests/bugs/stores/loss-while-stopped-raises-no-alert.py`.
- **Cost:** A new store that is named by editing the config raises the alert too.
