# A closed day seemed to close again

- **Found by:** Independent testing of the console.
- **Showed as:** "It ends now", and nothing changed.
- **Cause:** The hub answers a repeat as it did the first request.
- **Fix:** The dialog reads the day first, and says when it was closed.
- **Test:** `tests/browser/hub.test.js`.
- **Cost:** A read.
