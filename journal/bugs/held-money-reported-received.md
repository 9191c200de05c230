# `payment_received` reported money that screening held

- **Found by:** independent testing of the business features
- **Showed as:** Screening began while a payment was arriving. Events said that 300 had been delivered, and the account had 98.85.
- **Cause:** A receipt counts all that arrived, and each of its rows raised an event.
- **Fix:** A row that adds only to what is held raises none, and the API shows a receipt with only what was credited.
- **Test:** `tests/bugs/business/held-money-reported-received.py`
- **Cost:** A receipt's `withheld` is now always zero in the API.
