# A cancel that had no answer yet read as refused

- **Found by:** independent testing of the console.
- **Showed as:** The dialog said "The receiver has not cancelled it", and the money came back moments later.
- **Cause:** After 3 s the node answers with the last status that it has.
- **Fix:** The dialog says that the receiver has yet to say, and follows the payment until it has.
- **Test:** `tests/browser/waiting.test.js`, "a cancel that a slow receiver…".
- **Cost:** None.
