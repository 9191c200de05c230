# Peers showed no overdue money

- **Found by:** independent testing of the console.
- **Showed as:** A lane whose peer had not answered for a payment showed nothing in flight and nothing lost.
- **Cause:** The page did not read the lane's `overdue`.
- **Fix:** Both tables have a column for it, the lane has a badge, and an account's balance names that part of what is reserved.
- **Test:** `tests/browser/waiting.test.js`, "money that a silent peer…".
- **Cost:** None.
