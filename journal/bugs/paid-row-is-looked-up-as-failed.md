# A row that its second try had paid was looked up as failed

- **Found by:** Independent testing of clients.
- **Showed as:** `tallow payment may/17` exited with 3, which invites a second payment.
- **Cause:** Only `pay --file` followed a row's tries.
- **Fix:** `tallow payment` follows them from a key that has failed, come back or been rejected. The API still reads one key.
- **Test:** `remittances/paid-row-is-looked-up-as-failed`.
- **Cost:** A further lookup, and one for each try.
