# A week-old remittance had "just gone"

- **Found by:** Independent testing of the clients.
- **Showed as:** For ten minutes after a remittance was collected, the next of that amount got `possible_repeat`, however long ago the first was sent.
- **Cause:** The check took the rows that were written in the last ten minutes, and each status writes a remittance's row again.
- **Fix:** It also compares the time at which the payment ended.
- **Test:** `remittances/old-remittance-has-just-gone`.
- **Cost:** None.
