# A restore strands what peers paid in its lost window

- **Found by:** restoring a node by the manual.
- **Shows as:** Bob pays Alice 33, and all her machines are lost. She restores, and credits her customer as the guide says. Her books then show 33 as unbacked for good. Neither node's `status` or `exposure` shows why.
- **Cause:** A restored node takes the hub's `captured` for what it had earned. Captures come up to 2 s late, or after a hub's outage, so the rest is known only to the peer. That counts it as owed, and keeps it out of its equity even once the lane is closed.
- **Fix:** `tallow peer claim` raises `earned` to the peer's `owed`, as far as its hold goes. It takes a total and not a difference, so a stale figure or a second claim cannot take too much.
- **Not chosen:** The peer could send its `owed` when the link opens, which would need no operator. But no frame carries a balance, and peers on 0873548 would not send it.
- **Left:** Nothing tells the operator that a claim is due but the guide and `unbacked`. The random world makes no claims.
- **Test:** `journal/restore-strands-what-peers-paid`.
