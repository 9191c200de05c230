# Small faults of the Pay page

- **Found by:** Independent testing of the console.
- **Showed as:** A usual Pay button for no such payee, a key for a return's memo, rows without payees and out of order, no search by a payout's reference, nine decimals to pay out, and "another key".
- **Cause:** The page showed the API's fields as they came. A history is in the order of last changes, and rows showed their starts.
- **Fix:** The button warns. Rows have their payee, their payment's memo and the time of their last change. `search` reads a status's note. A clerk is asked for cents, and is told that someone else has taken it.
- **Test:** `tests/browser/counter.test.js`.
- **Cost:** One read for each return that is shown. A sender's row has the time of its status by the receiver's clock.
