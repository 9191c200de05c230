# A withdrawal failed as `busy` just after another

- **Cause:** A node does not know its equity until it has read of the last movement at its hub.
- **Fix:** `withdraw` and `payout` repeat the request under the same key for 2 s.
- **Test:** `business/busy-node-fails-withdrawal`.
