# A webhook whose server refused everything ignored its new `after`

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** Two credits from before the cursor were delivered.
- **Cause:** Whether it had delivered anything was inferred from its cursor, which also passes refused events.
- **Fix:** It is recorded: the first delivery removes the bookmark of where the webhook began.
- **Test:** `tests/bugs/requests/refused-webhook-ignores-new-after.py`.
- **Cost:** One small commit for each webhook at each start.
