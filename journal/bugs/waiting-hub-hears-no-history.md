# A waiting hub noted no batch that had orders

- **Found by:** Independent testing of hubs.
- **Showed as:** While a hub waits for an absent member it notes no batch number from a node with a payout pending, so that node later serves old books with 90 where 590 was confirmed 5 s before.
- **Cause:** It refused the whole batch before it had written the number.
- **Fix:** An unproven hub writes the number, and refuses only the orders.
- **Test:** `tests/bugs/hubs/waiting-hub-hears-no-history.py`, and `crates/ledger/src/tests/restores.rs`.
- **Cost:** None.
