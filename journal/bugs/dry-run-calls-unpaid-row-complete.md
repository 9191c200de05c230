# A dry run called a row complete whose receiver was never paid

- **Found by:** independent testing of the operator's tools
- **Showed as:** A key that had paid somebody else showed as `complete`, with nothing to pay.
- **Cause:** The dry run took the state under the key, and never compared the order with the row.
- **Fix:** It compares them as a real run does, and shows the refusal.
- **Test:** `a_corrected_row_is_reported_by_its_latest_try`
- **Cost:** None.
