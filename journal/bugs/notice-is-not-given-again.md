# A restart forgot `hold_low`

- **Found by:** Independent testing of the fixes to hubs and stores.
- **Showed as:** A lane still had a tenth of its credit, but the new run gave no notice of that.
- **Cause:** It was given only for a lane that this run had used, and `budget_low` only as the loss crossed its mark.
- **Fix:** The books say whether a lane has been used. A start gives `budget_low` for each budget that is low.
- **Test:** `operations/notice-is-not-given-again`.
- **Cost:** With a `capital`, a lane is measured against its floor until the new run has used it or shared the capital out.
