# Without standbys, a mirror that is put back lets a fenced copy of a process commit

**How it ended:** Fixed by [one quorum rule](../voters.md): a run writes to a restarted mirror only after a poll.

- **Found by:** Review of the manual's caveats.
- **Shows as:** While the hub is down, a node is cut off and is started again elsewhere. One mirror is put back to before that. The first copy reaches that mirror alone, and confirms a credit that the second lacks.
- **Cause:** The mirror has forgotten its promise, and without standbys a restarted mirror is trusted if it still has this run's epoch.
- **Why it stayed:** The first copy sees what it would if one mirror were down and the other had restarted. Doubting that mirror would stop every such process, and it has no standby whose word could end the wait.
- **Way round:** Start a mirror empty, never from a backup. A hub that is up halts the first copy.
- **Test:** `journal/restored-mirror-lets-twin-commit`.
