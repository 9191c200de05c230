# A returned payment with no payee's name stayed complete

- **Found by:** independent testing of the console.
- **Showed as:** Its row read `complete`, and its card "Paid", while it came back. A plain payment's row stayed so for good.
- **Cause:** Only a payment with a payee has a status, and the page followed no other. A plain payment comes back as a payment of its own, which only its memo ties to the first. The outcome beside the form was also not followed if its payment had kept a card.
- **Fix:** The page follows atomic payments too. For a plain one it adds up the receipts whose memo names it. Anybody can write that memo, so the row reads `returned` only once 90% of the money is back.
- **Test:** `tests/browser/waiting.test.js`, the three tests of returns.
- **Cost:** One more request a second for each such atomic row in view. A plain payment's row knows only of receipts that the page has listed, so a filter that hides them leaves it `complete`.
