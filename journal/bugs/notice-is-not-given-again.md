# A restart forgets `hold_low`

**How it ended:** Open, and not yet tried.

- **Found by:** Independent testing of the fixes to hubs and stores.
- **Shows as:** A lane still has a tenth of its credit, but the new run gives no notice of that.
- **Cause:** It is given only for a lane that this run has used. By reading, `budget_low` is lost in the same way.
- **Test:** `operations/notice-is-not-given-again`, which is expected to fail.
