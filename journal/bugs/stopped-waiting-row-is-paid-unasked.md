# Stopped waiting row is paid unasked

- **Found by:** Independent testing of clients.
- **Showed as:** Of two failed rows whose retries waited, one was cancelled and one rejected. A day later `--retry-failed` paid both within the allowance, with no approver.
- **Cause:** Taking a try back only rejected its key, and the try after a rejected one was judged as any new payment.
- **Fix:** A rejection records that the row's next try needs an approver, whatever the allowance. Taking back a try of a row that has been sent before stops the row, and marks its failed try. A row that has only ever waited may still be asked for anew, as `requests/rejected-row-is-asked-for-again` demands, and the command now says so in place of "Stopped".
- **Test:** `requests/stopped-waiting-row-is-paid-unasked`, `requests/cancel-of-any-try-stops-its-row`.
- **Cost:** One more small row for each rejected row. A waiting retry is corrected by `reject`, and no longer by `--cancel`. If a row's key is over 120 bytes, its second try does not lead back to its first: the row is stopped, but `--dry-run` lists it as due.
