# A replaced primary confirmed a change that never committed

- **Found by:** Independent testing of the journal.
- **Showed as:** `mirrors add` exited with 0 in three tries of five, and the journal had no such spare.
- **Cause:** The command polled until the process was no longer changing, which also holds of one that has started again as a standby.
- **Fix:** The run that takes such an order answers it only once it has committed. That covers `mirrors`, `backup set`, `off` and `retain`, `erase` and `restore --finish`. With no answer the command exits with 4.
- **Test:** `operations/replaced-primary-confirms-mirror-change`.
- **Cost:** While nothing commits, such a command waits 30 s, and not 10.
