# A row that is cancelled at a node of 7ee4699c is paid after the upgrade

- **Found by:** Independent testing of clients.
- **Showed as:** The new command cancelled a failed row at a node that still ran 7ee4699c, and said "Stopped" with exit 0. After the upgrade, `--retry-failed` paid its 100 USD.
- **Cause:** That release marks only a payment that is still being sent. The command took any failed payment for a stopped one, and did not read the mark. A returned row had the same fault.
- **Fix:** A cancel of a failed or returned payment succeeds only if the answer has the mark, or the receiver's `cancelled`. Otherwise it exits with 4, and says to run it again once the node is upgraded.
- **Test:** `requests/cancel-at-released-node-is-paid`, and `requests/returned-rows-cancel-is-repeated-after-upgrade` for remittances and for the repeat.
- **Cost:** At such a node, the cancel of a payment that had failed exits with 4 even if it is no row, since the command cannot tell.
