# The new `remittance return` is refused by a node of 7ee4699c

- **Found by:** Independent testing of the fixes to remittances.
- **Trigger:** The new command returns a remittance at the released node.
- **Cause:** It always sends `state`, and 7ee4699c denies unknown fields.
- **Brought by a fix:** Yes, 06223296.
- **Fix:** None has been tried.
- **Test:** `remittances/return-command-fails-at-released-node`, which is expected to fail.
