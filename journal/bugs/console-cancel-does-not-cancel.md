# Cancel closed a dialog whose change had been sent

- **Found by:** independent testing of the console.
- **Showed as:** The dialog looked unanswered, Cancel closed it, and the change was made.
- **Cause:** The dialog had no state for a request that was under way.
- **Fix:** It says that it has sent, and stays until the answer. If the outcome is unknown, its button reads Close.
- **Test:** `tests/browser/acting.test.js`, "after a confirm…".
- **Cost:** The page is blocked for up to 50 s by a node that hangs.
