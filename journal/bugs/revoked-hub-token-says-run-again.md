# A revoked token was told to run the command again

- **Found by:** Independent testing of hubs.
- **Showed as:** `ledger deposit` with a revoked token exits with 4, "to learn the outcome, run the command again", at every run, though no order was sent.
- **Cause:** The first request was the order, so any refusal left its outcome open.
- **Fix:** The command first sends a request that moves nothing, and exits with 1 if its caller is refused.
- **Test:** `tests/bugs/hubs/revoked-hub-token-says-run-again.py`.
- **Cost:** A round trip for a command with no `--key`.
