# A node that was cut off and started again elsewhere showed its old balance

- **Found by:** Independent testing of the journal.
- **Showed as:** 200 with 700 for as long as it was watched, after the new copy had confirmed 750.
- **Cause:** Reads were proven current only with standbys. But any process with mirrors can be replaced.
- **Fix:** With mirrors, every answer waits for a commit, or for a majority of the voters to say that they know no later epoch. That holds at hubs too, and for 401, 403 and 404. A stalled node says 503 in place of `busy`, which would claim that a key is free.
- **Not chosen:** An empty commit for each read, as standbys had. Every poll would sync two disks and make a point of the backup.
- **Wrong at first:** A read that a later commit had proven was never forgotten, so the journal counted as stalled. `a_read_that_a_later_commit_has_proven_leaves_no_lag` shows that.
- **Test:** `operations/cut-off-copy-shows-old-balance`.
- **Cost:** An idle read takes a round trip to a mirror, and gets 503 while too few are up. With standbys it no longer takes a sync. Without standbys, `status` still answers from memory, beside the problem that nothing commits.
