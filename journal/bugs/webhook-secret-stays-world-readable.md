# The guide's steps left a webhook's secret in a file that all could read

- **Found by:** Independent testing of the guides.
- **Showed as:** Mode 644, with no warning.
- **Cause:** The shell makes the exported file, and `apply` kept its mode.
- **Fix:** `settings apply` makes a file that holds a webhook's secret or a connector's token readable by its owner alone, and says so.
- **Not chosen:** Writing `(hidden)` over the secret. The file may be its only copy, and a repeat needs it while the change waits for approval.
- **Test:** `operations/webhook-secret-stays-world-readable`.
- **Cost:** None.
