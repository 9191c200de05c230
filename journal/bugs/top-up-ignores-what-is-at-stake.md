# A neighbour had its hold filled after its bundles were admitted against an empty one

- **Found by:** independent testing of the fix to `crashes-add-up-past-the-bound`.
- **Showed as:** A neighbour with a bound of 20 took 25 over two crashes.
- **Cause:** Rule 6 counted the hold as it was, and rule 1 did not count what was at stake.
- **Fix:** Rule 6 counts all that rule 1 may yet fund.
- **Test:** The script.
- **Cost:** A lane with charges gains no room to relay from a hold that happens to be low.
