# A refusal could use up a repeated firm quote

- **Found by:** A reading of the code. It was not reproduced.
- **Cause:** After a restore, a payment took over the quote that repeats its lost one before the checks of load, each of which can answer `busy`.
- **Fix:** It takes the quote over after the last check, and is then recorded, so that no line turns it away.
