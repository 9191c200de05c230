# Replication without truncation

**Problem.** After a crash the copies of a log can end in different unconfirmed batches, a disk can come back from any
earlier moment, and a second crash can strike during the repair. Cutting a tail off in place needs a record of where each epoch
began, and is not atomic with writing the new tail.

**Choice.** A log is small, since checkpoints bound it, so a start writes the adopted log whole, in one block, under its new
epoch. A copy that has fallen behind a checkpoint, lost its disk or been replaced gets the same message. No copy ever truncates.
The cost is that each start sends the log to the mirrors, and that mirrors hold logs in memory.

History is too large for that, so it goes to the archive files only after it has committed in the log. Archives then never
disagree, and catching up is a copy from an offset. No commit waits for an archive's sync: a checkpoint carries along whatever is not
yet safe there.

The own disk and a mirror use the same store, with one journal or many, so there is one format and one recovery.

**A hole found on paper.** A mirror that loses its disk forgets its promise. A fenced twin could refill it, and commit with that
mirror and its own disk. So a running process uses a mirror that has forgotten its epoch only after the other mirrors confirm that
the epoch is still the latest.

**A hole that the simulator found.** With three mirrors a start took the first two answers, which could be an old disk and a mirror
that lagged, although the third was up. It now waits half a second for the third. That left the same loss when the third was down.
Making the start wait for all three would have taken away the only reason to have three. So a commit takes three of the four copies,
and a start hears three: they share two, and one of those may be old. It is the rule for two mirrors too, every copy but one, and it
costs a third sync for each commit.

**A hole in the defaults.** `init` put both local mirrors' copies inside the process's folder. Restoring that folder turned back all
three copies at once, and a confirmed deposit vanished with no error. The copies now go under the user's state folder, named by the
process's key. The mirrors' keys and configs never change, so they stay in the folder, and the commands to start them are the same.

**Two old copies.** A start took the furthest log, so no record that a heard copy held was ever dropped. But if the two copies that
commits wait for were both put back, the third lacked its last second, and the process answered as if nothing had happened. Two empty
copies stopped it and two old ones did not. Comparing the copies' lengths cannot tell: one old copy beside one that lags looks the same, and
must start. So each batch now names the last batch that every copy had synced, at about 3 bytes a commit, and a copy short of that counts as lost.
The price is a stop, until `accept_loss`, where the one sound copy happened to hold everything. Nothing in the three copies can prove that it does.

**Do the tests notice?** 1,600 random seeds passed at the first attempt, which proved little, so five rules were broken on purpose.

| Rule broken | Caught |
|---|---|
| Commit on one copy | by 3 tests, the random one among them |
| Start on one mirror's word | by 6, the random one among them |
| Use a forgetful mirror at once | only by the test written for it |
| Prefer the longest log to the latest epoch | **not at first**; now by `a_tail_that_one_start_abandoned_is_not_revived_by_the_next` |
| Drop history from a checkpoint once the own archive has it | **not at first**; now by `a_checkpoint_drops_no_history_that_only_one_archive_holds` |
