# Small faults of the hub's console, the Funding page and the map

- **Found by:** Independent testing of the console.
- **Showed as:** A parser's error for a day, advice to add `--came-back`, no member by its key, a band that could not be emptied, raw amounts and faint links.
- **Cause:** The pages passed on what was meant for programs and commands.
- **Fix:** A day is checked in the dialog. Failing a confirmed withdrawal asks whether it came back. The search takes the start of a key. A least of zero beside a most is left empty. The treasury's banner is cut to cents, and links have a colour of their own.
- **Test:** `tests/browser/hub.test.js`, `tests/browser/staff.test.js`, `tests/browser/reading.test.js`.
- **Cost:** None.
