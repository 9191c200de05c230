# Some commands accepted an option and ignored it

- **Found by:** Reading the commands' options.
- **Showed as:** `token reset --token WRONG` exited with 0. So did `review return --min 999` for 10 USD that had come atomically.
- **Cause:** Options are shared by all commands, and the check for unused ones missed these. What goes back the way it came has no use for the returner's minimum.
- **Fix:** These are refused: a token for a command that `secret.key` signs, or for a hub's `status` or `handover`; `--config` beside `--api`, or for `token new`; `--operator-key` beside a token; and such a minimum. `remittance return --min` is still, as its help says, only for a plain payment: a backend may send one with every return.
- **Test:** `tests/bugs/requests/commands-ignore-options.py`.
- **Cost:** A script that passes such an option must drop it.
