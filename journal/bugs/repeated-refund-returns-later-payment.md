# The same refund request, repeated, sent back a later payment

- **Found by:** Independent testing of the API.
- **Showed as:** A payer used one STREAM connection for 10 and then 500. The refund of the 10, repeated, paid the 500 back too.
- **Cause:** Each try took the receipt's present total for the amount to refund.
- **Fix:** The first request fixes the most that goes back: what has arrived, and what of it is held for review. The first attempt left the review out, which brought back refund-after-midway-screening.
- **Test:** `tests/bugs/business/repeated-refund-returns-later-payment.py`.
- **Cost:** What arrives on that receipt later goes back only by an ordinary payment.
