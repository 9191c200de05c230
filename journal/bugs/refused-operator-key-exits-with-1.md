# A deposit by a refused key exited with 1

- **Found by:** Two older scripts.
- **Showed as:** `ledger deposit` with a replaced operator's key exited with 1, where 7ee4699c gave 3.
- **Cause:** The fix for an unknown token took in a refused key too.
- **Fix:** A refused key exits with 3 again. An unknown token still gives 1.
- **Test:** `hub-takeover-installs-mended-slip.py` and `old-config-reload-revives-operator-key.py` in `tests/bugs/operations`, and `only_a_command_replaces_a_hubs_operator_key`.
- **Cost:** None.
