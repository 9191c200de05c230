# After two crashes a node owes a little more than its witness saw fulfilled

**Still open.**

- **Found by:** A sweep of the simulator's seeds 1201 to 6200. It has not been shown on real processes.
- **Shows as:** Seed 4220: "rule 4: the payer owes 29.448947978, for timely Fulfills of 29.445841056". The audit finds nothing else.
- **Cause:** Not traced. It came with the commits that fixed [quick-maker-restart-loses-swap](quick-maker-restart-loses-swap.md). Either the maker counts a repeated swap at a price that it never sent, or the witness forgets the first copy's value at the second crash.
- **Test:** `leads/restarted-maker-owes-more-than-was-seen`, which is expected to fail.
