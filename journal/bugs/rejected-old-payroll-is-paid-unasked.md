# A payroll that waited through an upgrade is paid after its rejection

- **Found by:** Independent testing of clients.
- **Showed as:** A payroll waited under 7ee4699c, and was rejected after the upgrade. Once the allowance had room, `--retry-failed` paid its 210 USD with no approver.
- **Cause:** A rejection marked the next try only of a request that said that it was a row. Those that 7ee4699c stored do not.
- **Fix:** The rejection of any payment marks its next try. That came with [the closing of old rejections' keys](key-rejected-before-upgrade-pays.md).
- **Test:** `requests/rejected-old-payroll-is-paid-unasked`.
- **Cost:** One small row for each rejected payment.
