# A hub's return hid a wrong retirement

- **Found by:** Independent testing of hubs.
- **Showed as:** A retired hub that returns shows that a payout of 100 was never made, but it stays `paid`, the payee gets 0, and the node takes the 100 as equity with no problem shown.
- **Cause:** The node kept no record of which payouts' ends were guessed.
- **Fix:** It keeps each guess. Each that the statement contradicts becomes a review. At first one that the statement lacked was paid, which [could pay it twice](returned-hub-pays-again-what-operator-paid.md).
- **Test:** `tests/bugs/hubs/returned-hub-hides-wrong-retirement.py`.
- **Cost:** A row for each guess.
