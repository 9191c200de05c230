# A repeat for 80 completed a lost payment of 120

- **Found by:** Independent testing of the fixes to restores.
- **Showed as:** The row was `complete` with 80 sent and 120 delivered.
- **Cause:** The first run went on to try 2 with its old amount, and any closed tally completed it.
- **Fix:** Only `--retry-failed` goes on to a later try. An order fails if its receiver took more than its amount, and leaves its key to the right one. [A repeat for too much](repeat-for-too-much-completes.md) needed more.
- **Test:** `tests/bugs/restores/repeat-completes-with-another-amount.py`.
- **Cost:** None.
