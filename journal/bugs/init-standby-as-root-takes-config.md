# `init-standby` under `sudo` took the config from the service's user

- **Found by:** independent testing of the operator's tools.
- **Showed as:** The config belonged to root, with mode 0600, so the restart that the command asks for could not read it.
- **Cause:** The file is replaced by a new one, which belonged to the caller.
- **Fix:** A file that is replaced keeps its owner and group.
- **Test:** The script in `tests/bugs`, which shows it only when root runs it.
- **Cost:** None. The standby's new folder still belongs to the caller, who moves it.
