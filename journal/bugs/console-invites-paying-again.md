# Search and advice invited a second payment

- **Found by:** independent testing of the console.
- **Showed as:** A search denied a pending payment, the advice for one in doubt or part-paid was to pay again, and an old "Paid" stayed beside a new order.
- **Cause:** A search read only the history, and only once. Advice followed from the failure's code, and not from the payment's state.
- **Fix:** A search covers pending payments, and is read again. The advice of the console, the command line and the API follows the state. An edit clears the outcome.
- **Test:** `tests/browser/tabs.test.js`, and `a_maker_at_a_limit_is_named_with_that_limit`.
- **Cost:** An open search is repeated, for at most a tenth of the time.
