# A second clerk returned what the first had taken

- **Found by:** independent testing of the console.
- **Showed as:** After one ordinary confirmation the money went back, while the first clerk may have handed it over.
- **Cause:** A take recorded only its key, and any return that named the state `taken` was accepted.
- **Fix:** A take records its token. A return by another token, or under another key of a shared one, is an override that takes the role `accounts`. A program that uses one token and names no key is its own taker, as before.
- **Test:** `tests/browser/colleagues.test.js`, "what one clerk has taken…" and "of clerks who share…". In the random world each return is first tried under another key.
- **Cost:** A clerk who shares the account's token, and has closed the tab, needs the operator or the command line to return its own take.
