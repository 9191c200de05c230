# Failed plain return exits as done

- **Found by:** Independent testing of remittances.
- **Showed as:** `tallow remittance return` exits 0 for a plain payment of 20 USD whose one try then fails, so the money reaches nobody and leaves the bureau's list.
- **Cause:** Nothing waited for the one try, and the review left its account's list.
- **Fix:** It stays listed. The command waits for the try, and exits with 4 unless it arrived.
- **Test:** `tests/bugs/remittances/failed-plain-return-exits-as-done.py`.
- **Cost:** The list can hold reviews that are `returning`.
