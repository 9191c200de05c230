# An upgrade stopped a node whose store was away

- **Found by:** Independent testing of fixes. It came from the fix of [keys that were rejected before the upgrade](key-rejected-before-upgrade-pays.md).
- **Showed as:** Under 7ee4699c a payment was rejected, asked for again and paid, and its row moved to the store. With the store away, the upgraded node exited at every start.
- **Cause:** `close_rejected_keys` looked each key's row up without sending for it first, and a failed lookup is fatal.
- **Fix:** It sends for the row. A rejection whose row has not come waits while the others go on, and the reading is done only when none waits.
- **Elsewhere:** By reading, the other lookups of that fix, and those added for refunds' keys and long rows, are of rows that stay on the disk or that are sent for first. A hub keeps all its rows. A refund sends for only its first 64 tries, as it did before.
- **Test:** `stores/upgrade-stops-node-whose-store-is-away`, and `stores/old-rejection-waits-for-the-store` for the store's return.
- **Cost:** Staff get no allowance until the store has given those rows.
