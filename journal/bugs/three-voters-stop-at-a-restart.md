# With one of three mirrors down, another's restart stops all commits

**How it ended:** Open. No rule ends this wait in general without losing data or waiting somewhere else. The guides advise four mirrors, and `tallow vouch` ends the wait.

- **Found by:** Independent testing of the journal.
- **Shows as:** No credit in 30 s, though two of three mirrors are up with sound disks.
- **Cause:** Mirror A is sound, L is lost, and R has restarted. That may be all, and to go on would be right. Or L was only cut off, another run confirmed a payment with L and R, and R's machine was put back. That is one bad voter, and to go on would lose the payment.
- **Test:** `operations/three-voters-stop-at-a-restart`, and the `--three` form of six scripts in `journal`. All are expected to fail.
- **Tried:** A build in which any majority passes a poll. All seven held. It confirmed on forked books in each form of `journal/three-voters-wait-for-a-hidden-takeover`, which plays the second histories below on real processes.

## The second history of each script

| Script | What else it could have been | Form that plays it |
|---|---|---|
| `lost-mirror-restart-and-cut-standby-stop-commits` | The standby is not down, but cut off from A. It takes over with L and R. The spare has promised nothing, and sees nothing | Plain |
| `early-mirror-restart-stops-commits` | The same, with a cut to L that drops packets and closes nothing | Plain, but for the kind of cut |
| `last-primary-waits-for-third-mirror` | The same, while the primary is down. Its folder has no vote, so it knows of no later run | `--cold` |
| `three-voters-stop-at-a-restart`, `mirror-restart-stops-commits` | The standby stays up, and could truly say that it never took over. But a second copy of the config and key did | `--twin` |
| `replaced-standby-stops-commits` | The same. The second copy may be the standby that was given up for lost | `--twin` |
| `third-mirror-never-trusted` | R did not miss the start because it was down, but because it was cut off. So it was still a witness, and a start with L and R passed its poll | `--missed-start` |

## Rules that would pass some of the scripts

These were argued, not built.

- **Ask the standbys.** That cannot rule out a second copy, which must be able to take over.
- **Write L off before R restarts.** All but `third-mirror-never-trusted` leave time for that, and it is safe only if R then refuses a start with L. So if A's machine is destroyed and L comes back, two sound mirrors that never restarted wait for ever. Only one of the pairs A with R and L with R may go on.
- **Bring the spare in at once.** Three scripts have one, and a second between the faults. That narrows the gap, and a shorter one stops commits as before.
- **Trust a quick restart.** The scripts restart R at once, and the second histories take longer. If a mirror promised no other run anything for a set time after its primary's last word, a shorter absence would be safe. But each takeover would wait that long, and a reboot is longer than the 1.5 s that a takeover may take.
