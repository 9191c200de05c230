# A hub's takeover kept the assets and mirrors that the standby read at its start

- **Found by:** independent testing of the operator's tools.
- **Showed as:** An asset that both configs listed was refused after a handover, and a retired mirror was swapped back in.
- **Cause:** A takeover took only `operator` from the file.
- **Fix:** It takes the mirrors and the assets too. Assets that do not fit the ledger are refused with an error in the log, and the hub serves with those that it had.
- **Test:** The script, also with `--mirror`.
- **Cost:** None.
