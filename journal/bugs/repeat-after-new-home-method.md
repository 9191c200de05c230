# The very same request got 409 once the home method had changed

- **Found by:** independent testing of payments
- **Showed as:** A request that left its method out was repeated after the account's home method changed, and was called a different request.
- **Cause:** The API filled the default in before the engine compared the two.
- **Fix:** The API marks a request whose method is only the default, and the engine gives it the method of its key's first use. It holds for payments, credits, payouts and invoices.
- **Test:** `tests/bugs/payments/repeat-after-new-home-method.py`
- **Cost:** One more look-up of the key for a request that names no method.
