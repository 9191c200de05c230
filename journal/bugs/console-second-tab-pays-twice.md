# A second tab paid again after a pending payment vanished

- **Found by:** independent testing of the console.
- **Showed as:** A card that was shown as pending disappeared with no outcome, and the other tab's Pay button paid again. After Back, a failure vanished in the same way.
- **Cause:** The sending tab forgot a payment whenever its own request returned an outcome, whoever else was looking.
- **Fix:** A card stays until it is dismissed if it was shown as pending, if another tab showed it, or if the payer has left the Pay page. A press that is blocked withdraws its quote.
- **Test:** `tests/browser/tabs.test.js`, the first three.
- **Cost:** One more Dismiss in those cases.
