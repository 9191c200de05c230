# An approver could stop a customer's payment

- **Found by:** Independent testing of roles and approvals.
- **Showed as:** A token whose one role was `approver` ended a pending payment as `failed`.
- **Cause:** Abandoning was classed with freezing, which any role may do.
- **Fix:** It takes `payments` or `accounts`. The guide lists the rest that every role may do.
- **Test:** `tests/bugs/requests/approver-stops-customers-payment.py` shows it.
- **Cost:** `treasury` alone cannot abandon a payment either. It can freeze.
