# Failed return shows as returned

- **Found by:** Independent testing of the console.
- **Showed as:** A return that has failed shows as "returned", while its money sits in `_node`.
- **Cause:** The page ignored the review's state.
- **Fix:** It reads `returning`, stays listed, and can be returned again.
- **Test:** `tests/browser/outcomes.test.js`.
- **Cost:** None.
