# A node passed over a deposit after its hub had been started twice on a snapshot

- **Found by:** Trying a limit that [the design](../hub-restores.md) admitted.
- **Showed as:** The hub moved money on a snapshot, restarted with its mirrors, and got its latest data back with `accept_loss`. A deposit of 50 in that data was never credited, and a payout from the snapshot was not made again.
- **Cause:** A mark names only its last doubtful start, so the hub took the snapshot's earlier lines for shared ones.
- **Fix:** The trail has the time of every line. The node bisects for the last line whose time the hub shares, before it rewinds.
- **Test:** `settlement/twice-started-snapshot-hides-deposit`, and `funding/tests/lost_lines.rs`.
- **Cost:** About 10 bytes of history for each line. One more subscription after a loss, or one for each halving if the hub's count is wrong.
