# The repeat of a closed account's payment or payout got 404

- **Found by:** the independent record of requests under faults, and independent testing of operations
- **Showed as:** After `account remove`, a repeat of what had moved money was refused, and `tallow payout` exited with 3.
- **Cause:** The API's guard, and the engine for payouts and invoices, asked for an open account before they looked the key up.
- **Fix:** Routes with a key admit a closed account for the operator, and the engine asks for an open one only when the key is new.
- **Test:** `what_a_closed_account_has_paid_is_still_reported_as_paid`; `tests/bugs/business/closed-account-repeat.py`
- **Cost:** None.
