# A failed row with a long key could never be tried again

- **Found by:** a reading of the journal's admitted faults
- **Showed as:** `--retry-failed` refused a key of 121 to 128 bytes.
- **Cause:** " (try 2)" took it over the limit.
- **Fix:** A hash stands for the end of a key that leaves no room. Shorter keys keep their tries' names.
- **Test:** `every_key_has_tries_of_its_own`, `a_corrected_row_is_reported_by_its_latest_try`
- **Cost:** None.
