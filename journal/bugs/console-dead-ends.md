# Some things could not be done from the console

- **Found by:** independent testing of the console.
- **Showed as:** A held payment with no return address, or beyond the oldest 25, could not be decided. A hidden dialog blocked signing in. Typos got the node's jargon.
- **Cause:** The controls were missing, and a refused token only hid the page.
- **Fix:** Return has a field for the address, and reviews have pages. A refused token loads a fresh document. The form checks the address, memo, balance and freeze before it offers Pay.
- **Test:** The last two of `tests/browser/acting.test.js`, "a token that is replaced…" and "a typo gets advice…".
- **Cost:** A quote reads the account first.
