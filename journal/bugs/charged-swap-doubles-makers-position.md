# A charged swap doubled a maker's position

- **Found by:** Independent testing of the fixes for lost payments to the same node.
- **Showed as:** After `restore --charge` with the figures of a lost swap of 400 USD, the maker showed long 800. It then sold until it was short 871 with a limit of 500.
- **Cause:** The charge moved the position itself, and booked the cost as recovered. For a day after a restore, a maker also follows what is recovered as a lost swap.
- **Fix:** The charge takes its cost out of the unexplained sum. To drop its own move would have been wrong after that day.
- **Test:** `restores/charged-swap-doubles-makers-position`.
- **Cost:** None.
