# A cancelled payment ended as R00, with advice to pay again

- **Found by:** The checker, on several machines with an outage of over 30 s.
- **Showed as:** It was `failed` and `cancelled`, with nothing in doubt, but said that "the receiver has not said whether it arrived".
- **Cause:** Reporting the doubt replaced the failure, and nothing put it back when the doubt cleared.
- **Fix:** A cancelled payment that ends with nothing sent says that it was cancelled.
- **Test:** `a_cancelled_payment_says_so_once_its_doubt_has_cleared`.
- **Cost:** None.
