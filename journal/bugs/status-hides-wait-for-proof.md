# `tallow status` does not say what will end a wait for proof

- **Found by:** running a node and a hub on three machines by the manual.
- **Shows as:** One of three mirrors is lost and another restarts. At a node with a standby every command says only `not ready: deadline has elapsed`. A hub's `status` and `/ready` name neither the mirror nor `tallow vouch`.
- **Cause:** With several instances the client waits 15 s for a takeover, and the command gave up after 5 s without the answer. The hub knew what its poll awaited, and nothing showed it.
- **Fix:** The command then asks each instance why it does not serve. A hub's `status`, `/ready` and failed `ledger` commands say what it waits for.
- **Test:** `operations/status-hides-wait-for-proof`, also with `--hub`.
