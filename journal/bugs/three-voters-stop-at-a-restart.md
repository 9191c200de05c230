# With one of three mirrors down, another's restart stops all commits

**How it ended:** Open, and no fix can exist. The guides advise four mirrors, and `tallow vouch` ends the wait.

- **Found by:** Independent testing of the journal.
- **Shows as:** No credit in 30 s, though two of three mirrors are up with sound disks.
- **Cause:** Two histories look alike to the primary and to both mirrors that it can reach.
  1. Mirror 3 dies, and mirror 2 restarts. To go on would be right.
  2. A standby takes over with mirrors 2 and 3, out of the others' reach, and confirms a payment. Mirror 3 dies, and mirror 2 restarts on a snapshot from before the takeover. To go on would lose that payment, with only one bad voter.
- **Why no fix:** Every disk and message that the primary can read is the same in both. Only mirror 3 or the operator can tell them apart.
- **Test:** `operations/three-voters-stop-at-a-restart`, and the `--three` form of six scripts in `journal`. All are expected to fail. The argument above is for the first. It has not been worked through for the three in which the standby is down too.
