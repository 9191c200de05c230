# An empty `--key` booked only the first deposit

- **Found by:** a review of what the journal admitted, shown by independent testing.
- **Showed as:** Three deposits said "credited", and one was booked.
- **Cause:** The empty string was a key like any other.
- **Fix:** Commands refuse a blank key.
- **Test:** The script.
- **Cost:** None.
