# A real hedge was taken for the undoing of a delivered one

- **Found by:** Independent testing of recent fixes.
- **Shows as:** A maker showed a position of -799 USD where it had none.
- **Cause:** 17f50d07 inferred an undoing from equal terms, and judged delivery by the sign of all that was undelivered.
- **Fix:** That part of the commit is undone. [Its bug](hedge-is-not-undone-by-its-opposite.md) was then fixed by recording whether the hedge can still be undone.
- **Test:** `makers/real-hedge-is-taken-for-an-undoing`.
