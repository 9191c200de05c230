# A node panicked while a withdrawal waited

- **Found by:** The random world, in seed 1001919.
- **Showed as:** "A total went below zero", just after a peer was removed.
- **Cause:** What connected peers can release was subtracted from what open lanes could release in all. But the first sum has lanes that the second lacks, so it can be the larger.
- **Fix:** Each open lane gives what it could release beyond what is counted already.
- **Wrong guess:** That any closed lane shows it. A script on real processes and a unit test both had the withdrawal returned instead, since a closed lane's hold counts as stranded. Only what flights may still use does not.
- **Test:** `a_closed_lane_with_a_fulfill_due_leaves_a_withdrawal_what_the_open_ones_hold`, which panics without the fix. That seed is in `connectors/untraced-worlds`.
- **Cost:** None.
