# Clerk returns what another has taken

- **Found by:** Independent testing of the console.
- **Showed as:** A clerk returns, with no warning, a remittance that another clerk has taken, so cash is handed over and the sender is refunded too.
- **Cause:** The request did not name the state that the clerk saw.
- **Fix:** The console and the command name it, and the node refuses if it has been taken since. A program that names none is served as before, so that backends for 7ee4699c keep working.
- **Test:** `tests/browser/outcomes.test.js`.
- **Cost:** `remittance return` needs `--taken` for one that is taken.
