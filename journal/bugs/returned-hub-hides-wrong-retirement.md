# A hub's return hid a wrong retirement

- **Found by:** Independent testing of hubs.
- **Showed as:** A retired hub that returns shows that a payout of 100 was never made, but it stays `paid`, the payee gets 0, and the node takes the 100 as equity with no problem shown.
- **Cause:** The node kept no record of which payouts' ends were guessed.
- **Fix:** It keeps each guess. One that the statement lacks is paid. One that was given back though the hub had paid it becomes a review.
- **Test:** `tests/bugs/hubs/returned-hub-hides-wrong-retirement.py`.
- **Cost:** A row for each guess.
