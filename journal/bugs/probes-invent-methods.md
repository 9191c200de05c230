# Free probes gave an account balances in invented methods, and closing it aborted the node

- **Found by:** independent testing of bad input, floods and limits.
- **Showed as:** 34,000 probes left as many balances and balance sheets, for good. The row for the closed account was then too large for the history.
- **Cause:** A probe names any method, and its transfer of nothing was counted like any other.
- **Fix:** Counters of zero are never kept. Replay follows the same rule, so a folder that has them sheds them at its next start.
- **Test:** `a_transfer_of_nothing_leaves_nothing` in `crates/engine/src/accounts.rs`, and `probes-invent-methods` in `tests/bugs`.
- **Cost:** None.
