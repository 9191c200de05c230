# Release named one amount and released another

- **Found by:** independent testing of the console.
- **Showed as:** The dialog said 2,510 KES, and 39,996 were released.
- **Cause:** A review grows while its payment arrives, and the request named only its id.
- **Fix:** Release and return take an optional `amount`, also on the command line, and are refused for any other. The console sends it, asks again with the new amount, and marks rows to which more may come.
- **Test:** `tests/browser/acting.test.js`, "a review that grows…", and `a_decision_on_another_amount_is_refused`.
- **Cost:** None.
