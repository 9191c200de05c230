# Lost payouts waited for each other

- **Found by:** Independent testing of hubs.
- **Showed as:** After a hub's restore, two lost payouts of 900 each wait for the other's money without end, and a new payout of 10 from a balance of 700 is stuck behind them.
- **Cause:** Each lost payout was made again whole and alone, in its customer's queue.
- **Fix:** Lost payouts have a queue of their own, and the hub [sets them off against each other](../hub-arrears.md). `to_make_good` leaves out what members still owe.
- **Test:** `tests/bugs/hubs/lost-payouts-wait-for-each-other.py`, and `crates/ledger/src/tests/restores.rs`.
- **Cost:** A new request every 3 s while anything is owed, and two new kinds of record at the hub.
