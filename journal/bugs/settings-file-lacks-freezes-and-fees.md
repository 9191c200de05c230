# The settings file had no freezes, screening or fees

- **Found by:** Moving a firm's customers to a new node.
- **Showed as:** The new node had the account with its old token, unfrozen and with no fee.
- **Cause:** They are kept apart from the settings, so that no edit of an account lifts a freeze.
- **Fix:** The file has the tables `policies` and `frozen_peers`, whose entries pass through the same trial, roles, approvals and versions as any other. Their commands raise the version, so an old file cannot undo them. An account with no entry stays as it is, so files of 0.5 are safe to apply.
- **Test:** `operations/settings-file-lacks-freezes-and-fees`.
- **Left:** Budgets are not in the file, since one cannot be set before the node has the money.
