# A paused maker counted false repeats past one cap as nothing

- **Found by:** Independent testing of recent fixes.
- **Showed as:** After clean restarts of a paused maker and its relay, a neighbour had it sell 1,499 EUR and count 501. The honest lane lost 998 of its 1,000.
- **Cause:** [A repeat that cannot be converted](thin-maker-refuses-its-own-repeat.md) left at its full value, and the limit of one cap was applied only to its answer.
- **Fix:** The limit is applied before it leaves, and its answer is counted in full.
- **Test:** `peers/recalled-swap-is-counted-as-nothing`.
- **Cost:** None.
