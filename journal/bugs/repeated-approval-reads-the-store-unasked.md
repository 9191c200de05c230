# A repeated approval read a row of the store without sending for it

- **Found by:** The random world, in seeds 71 and 105. No release had it.
- **Showed as:** The invariant "it read a row of the store that it had not sent for". With the store down, the node would have stopped.
- **Cause:** An approval looks for its own action in the history, and that row may have left the disk.
- **Fix:** A repeat no longer looks for that row, since only the round that approves writes an action.
- **Test:** The random world.
- **Cost:** None.
