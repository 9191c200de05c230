# Money held for screening was netted against an overdraft

- **Found by:** a review of what the journal admitted, shown by independent testing.
- **Showed as:** Its backing was withdrawn, and 500 was unbacked once it was returned.
- **Cause:** What was owed was summed from counters that include held money.
- **Fix:** An account is owed at least what is held for it.
- **Test:** The script.
- **Cost:** None.
