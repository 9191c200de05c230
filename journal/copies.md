# One bad copy, and what it costs to be sure

Independent testing of the journal lost confirmed payments with a single bad copy. Three causes lay behind most of its finds.

1. A takeover shares only one copy with a commit that is on the primary's disk and one mirror, and that copy vouched for itself.
2. Absence was read as a fact: no log meant a new journal, and no recorded list meant that the config was right.
3. Health was read from connections, and not from writes that ended.

[The manual](../docs/internals/journal.md) has the rules. Each one waits where the journal used to guess.

| Rule | What it costs |
|---|---|
| With standbys, a mirror that has restarted is no witness | If one of two mirrors restarts while no primary runs, only the last primary can start. With three mirrors and fewer than two witnesses, a start waits for all three, or for the last primary and every standby |
| A running primary has the other mirrors confirm such a mirror | If a mirror restarts at the moment that another and a standby are lost, commits stop until either is back. Commits are no slower |
| While any standby is away, a primary writes off a lost mirror at the others | If that mirror was only cut off, and the primary dies before they are all back, the takeover needs the last primary or all three mirrors |
| No log replaces a copy that has committed what it lacks | One more round trip for a mirror that returns with batches which were dropped |
| A start without two witnesses records what it adopted, and from which copies | Its first commit waits for every copy within reach. A folder that it did without, and that returns with an uncommitted tail, must be emptied by hand |
| With standbys, a start writes its own disk first, and serves once two mirrors hold its log | One more sync in a takeover. A start waits for a mirror that is full |
| Every journal records its mirrors, and changes them by two records | One batch at each start. A running process that has lost both mirrors can no longer be given new ones by a reload: it takes empty mirrors with the old keys, or `accept_loss` |
| A first start hears every listed mirror and spare, and needs the file `first-start` | It waits for a spare that is down. A config that is written by hand needs that file |
| A node whose mirrors restarted with it serves no customer until a hub has answered | A power cut during an outage of all its hubs lasts as long as that outage, or takes `accept_loss` |
| A start makes a test write on every copy before it claims | One more sync and round trip in each start |
| A standby rehearses that each second, and checks the log every 3 s | One sync a second on its disk and at each mirror. It reads and checks a short log as it grows |

## Choices

- **The writer's number is in the epoch's entropy,** with a mark of 16 bits. A record would not do: a run may install a log and die before its first batch, and the next start must still know whose it was.
  It also leaves every stored format and report as it was. Twins now differ in 45 random bits, not 64, and one old log in 65,536 seems to name a writer.
- **Test writes in place of idle commits.** An idle primary could prove its mirrors by committing empty batches, but that grows the log, and says nothing of the standby's disk.
- **The own disk still counts in commits.** Without it the witnesses would be needless, but every restart of a mirror would stop commits.
- **A dropped mirror is excused, not replaced, at a start.** The list then changes only by the two records, as it does while the process runs.

## What no rule can do

- Take over without the last primary after one of two mirrors restarted. "The payment was on that disk and a mirror that went back" and "there was no payment" look the same.
- Both go on through a mirror's restart while another mirror and the standby are unreachable, and let that standby take over with those two mirrors. The restarted one may have been put back to before the takeover,
  and the primary sees the same either way. A write-off chooses beforehand, and only while a standby is away.
- Tell that a mirror was put back with its memory, as from a snapshot of a running virtual machine, if the standby never saw it further on.
- Tell from the copies alone that two of three went back while the third was down. A hub can, if it heard of the lost history.
- Find a loss that no hub heard of. Take two runs that are alike up to a moment at which the hubs and one mirror are out of reach. In one, the machine with the other two copies loses power then.
  In the other it goes on confirming, and is later put back to that moment. Every disk and every process is then the same in both, so a rule that starts in the first starts in the second,
  and one that waits in the second never ends its wait in the first. The only way out is to confirm nothing while a mirror and the hubs are down, which makes a hub a fourth copy of every commit.
