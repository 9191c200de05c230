# A dry run counted a cancelled row as due

- **Found by:** Independent testing of clients.
- **Showed as:** It said "to pay 100" and the row advised `--retry-failed`, which paid nothing.
- **Cause:** The dry run and the advice each had a rule of their own.
- **Fix:** Both use the run's.
- **Test:** `remittances/dry-run-would-pay-cancelled-row`.
- **Cost:** None.
