# An invoice's released part raised no event

- **Found by:** independent testing of the clients
- **Showed as:** Of two held parts, the later was returned and the earlier released. The invoice had 30, named no payment, and raised nothing.
- **Cause:** A held part took the invoice's `payment`, and its return cleared it. Events read that as nothing received.
- **Fix:** A held part does not displace another, a released one is named, and the event follows `received`.
- **Test:** `tests/bugs/business/released-part-raises-no-invoice-event.py`
- **Cost:** None.
