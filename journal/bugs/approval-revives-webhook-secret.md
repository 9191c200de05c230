# An approval brought back a webhook's replaced secret

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** Events were signed with the leaked secret again.
- **Cause:** "A URL or a secret changes" read the same before and after the replacement, so the request did not go stale.
- **Fix:** The words name the version that last changed the entry.
- **Test:** `tests/bugs/requests/approval-revives-webhook-secret.py` shows it.
- **Cost:** A file of settings, or a change of a secret, that waits through the upgrade goes stale.
