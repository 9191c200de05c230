# A receipt never closes if its sender heard no answer before it was settled

**Open.**

- **Found by:** Independent testing of a record of clients' requests.
- **Showed as:** A receipt stays open for ever if its payment was settled before the sender had heard any answer. No money is wrong.
- **Cause:** `open_end` keeps a closing only if the receiver was heard.
- **Test:** `payments/receipt-of-unanswered-piece-never-closes`, which is expected to fail.
