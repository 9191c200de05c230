# A bundle that was replayed just after a relay's start was counted twice

- **Found by:** independent testing as a dishonest peer.
- **Showed as:** The replayer paid twice, and the relay owed its payee twice what that had earned.
- **Cause:** `Forget` erased the relay's Fulfill, while the next hop had not been told to forget its own.
- **Fix:** A Fulfill from before the start is kept until it is swept, whatever the peer says.
- **Test:** `restarts::a_replay_just_after_a_restart_counts_for_nothing`.
- **Cost:** None. A replayer whose `Forget` was journalled before the crash can still pay twice, at its own cost.
