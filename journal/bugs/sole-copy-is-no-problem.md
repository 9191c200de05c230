# Books with one copy showed no problem

- **Found by:** Independent testing of the guides.
- **Showed as:** A node with 5,000 USD, no mirror and no backup had none in `status`.
- **Cause:** Only mirrors that were down counted.
- **Fix:** It is a problem at a node and at a hub, which now share one list of their journal's problems. `tallow_problems` counts all that `status` lists, and an example alert reads it.
- **Test:** `operations/sole-copy-is-no-problem`.
- **Cost:** None. Mirrors on the node's own machine, as `init` makes for a trial, are left to `TallowNoBackup`.
