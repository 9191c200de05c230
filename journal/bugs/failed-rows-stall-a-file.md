# A file with over 4,096 rows that fail slows to a row a second

**Still open.**

- **Found by:** Independent testing of recent fixes.
- **Shows as:** With 5,000 rows to a missing account and `--timeout 5`, the command takes two minutes in place of 2 s. The good rows after them wait, and 680 rows that found the node busy say `Unknown`. No money is wrong.
- **Cause:** [The limit on rows that cost nothing](failed-payments-fill-disk.md) cannot tell such a file from a customer who fills the disk.
- **Why it stays:** Without the limit any customer can stop the node. A higher one only moves the size of the file, and a command that gave up at the first `busy` would not reach the good rows.
- **Test:** `business/failed-rows-stall-a-file`.
