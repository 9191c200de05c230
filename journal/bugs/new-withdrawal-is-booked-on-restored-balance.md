# A restored hub confirmed a new withdrawal of money that was already paid out

- **Found by:** Independent testing of hubs.
- **Showed as:** Before the finish, a new `ledger withdraw` of 900 passed, and the lost one's repeat was then refused.
- **Cause:** The hub took each of the operator's withdrawals for a repeat. It has lost the key, so it cannot tell.
- **Fix:** The operator says so with `--again`, and is warned that it may have been paid. Only that, or a key that begins with `make-good:`, passes before the finish.
- **Test:** `tests/bugs/hubs/new-withdrawal-is-booked-on-restored-balance.py`.
- **Cost:** A flag, which a hub of 7ee4699c does not know. The hub takes the operator's word.
