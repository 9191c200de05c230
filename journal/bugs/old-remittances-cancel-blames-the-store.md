# A cancel of an old remittance said that a sound store could not be read

- **Found by:** The random world, on seed 901067 at 93a30c97.
- **Showed as:** 503 `unavailable`, after the cancellation had been carried out.
- **Cause:** The payment's row was fetched from the store for the request, and had gone again when the receiver answered. The answer then gave up, where any other request waits for its rows.
- **Fix:** That answer is an ordinary read of the payment.
- **Test:** The world's script `remittances`. That seed fails without the fix, and passes with it. There is no directed test.
- **Cost:** None.
