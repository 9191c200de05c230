# Another tab stored a payment after a sign-out

- **Found by:** Independent testing of the console.
- **Showed as:** The account, payee and memo were in the browser's storage again.
- **Cause:** A tab that was still signed in took the bare key up, and stored the node's answer.
- **Fix:** What a tab learns of such a key stays in its memory.
- **Test:** `tests/browser/counter.test.js`.
- **Cost:** After a reload it is read again.
