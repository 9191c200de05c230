# Measuring a bad hour

## The problem

The lab reported shares of packets, from runs that flattered the product in five ways. Limits foresaw every surge. Who paid whom never changed. No client repeated a refusal. Only nodes had slow disks, though a commit waits for mirrors. And a payment with a dead end was in no share.
A customer cares about none of that, but only whether the money arrived in full, and soon.

## What was built

A payment is *bad* unless all of it has arrived 5 s after it was ordered. The report gives that by run, second and sender, and arrivals by the second in which they came. Counting by the time of the order had shown 95 to 147% of the best rate under an overload whose true goodput was 62%.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Old scenarios | New keys, and a tally of its own for bad payments | Changing `excluded` would have changed what their expectations mean |
| A limp | The launcher stops and resumes the machine's processes, 33 ms in each 100. The simulator pauses them on the same clock | An episode for each stop is 36,000 for each process in an hour. Sleeping in the logic's thread would spare the disk's and the API's |
| A restart | A kill, and a start 1 s later | A clean stop is kinder, so it would say less |
| A shift | Half of each of the ten busiest corridors goes where the next one ends | Drawing all demand again moves every corridor at once, which no operator's past could size for |
| Changes of lanes | A lane closes for 10 s, if both ends have three in its method | Closing a node's only lane makes bad payments that no design could avoid |
| Capital | `hold_s = 8`, with the scenario's limit of 60 s locked as an expectation | With 4, one seed had lost 4% of its packets at these distances |

The first rolling restart left most of the simulator's processes dead for good. Its turns fell between two microseconds, so the chore that should have ended a kill ran just before the kill's end. Turns are now whole milliseconds.

## The baseline

Commit 66569e07 has this lab and the logic of 0873548. Its product differs only by a record's version byte, moved files, and a signed request that the lab does not use.

`bad-hour.toml` for 600 s, with 100 nodes, 16 machines, 8 hubs, 30 methods, 12 countries and 50,000 packets a second. A `dist` build ran the three seeds at once, each on 10 cores of one machine of 32.

| Seed | Payments | Bad | In a million | p50, ms | p99, ms | Longest, s | Locked, s | Audit |
|---|---|---|---|---|---|---|---|---|
| 1 | 1,415,479 | 0 | 0 | 422 | 893 | 3.7 | 26.1 | Clean |
| 2 | 1,414,259 | 4 | 3 | 381 | 868 | 5.3 | 26.5 | Clean |
| 3 | 1,417,097 | 0 | 0 | 369 | 754 | 4.7 | 23.3 | Clean |

We had expected thousands. At this size the release already meets the target, so this form can catch a regression but cannot show a gain. Ten minutes hold one lost machine and a sixth of the restarts.

## Steadiness

The report now compares the last tenth's p99, memory and used bounds with the second's. The scenario was to stay as it is, so a run of 600 s or more misses by itself if one has grown by over 10%.

## An audit of moving money

A minute on 256 cores collapsed, and its audit found three nodes' books one payment behind their witnesses and hubs. The drill had waited 30 s for rest, and then read the books whether or not it had come.

`drill-audits-moving-money.py` gives the same violations with six nodes, by payments that outlast the traffic. Now every customer is frozen, and all machines meet twice, before any books are read. A node that does not stop fails the audit.

Starvation alone did not provoke it (100 nodes on one core; 200 on three, as two machines), and the large run's records are gone. So that run must be repeated. A freeze does not stop a node's own returns.

## Short forms on fresh seeds

The faults were compressed: a machine is lost at 10 s, corridors shift at 5 s, and restarts come twelve times as often. So these are not the hour's rates. One run each.

| Bad payments | Seed 11 | 12 | 13 |
|---|---|---|---|
| 100 nodes, simulated, 18 s | 12 | 0 | |
| 100 nodes, 40 s and 94,000 payments, on 10 cores of a machine whose load was 160 to 200 | 12,797 | 7 | 27,871 |
| 375 nodes, simulated, 14 s and 132,000 payments | 1,627 | | |

The drills' audits were clean. Seed 13 was starved, with 11 needless takeovers and 377,000 USD of drift. On seed 11 most met a lane's cap, and four runs of 12 s had from 184 to 3,289 bad payments.
Among 375 nodes the p99 stayed over 7 s after the loss, and the commonest cause was a stalled journal.
That was [a mirror's restart just after the loss](voters.md#a-restart-just-after-a-machine-is-lost). At the hour's own rates, seeds 21 to 23 of 375 simulated nodes had no bad payment of 491,000, around one shift and one loss. The worst second's p99 was 2.8 to 4.0 s.

## The whole hour

One run of 7ee4699c, as a `release` build: 100 nodes, seed 41, on 10 cores of a machine whose other 22 cores, memory and disk were kept full by builds and tests.
Of 8,492,858 payments, 4,084 were bad: **481 in a million, which misses.** The audit was clean, with no drift, and 26 s of value was locked.

| Second | Bad | Began with |
|---|---|---|
| 1,181 to 1,188 | 139 | The restart of one node, whose standby served at once |
| 1,924 to 1,963 | 1,421 | No planned fault. Primaries handed over for want of CPU, so probably the shared machine |
| 2,341 to 2,353 | 2,493 | The restart of another node, and 6 s later the return of a lost machine |
| 3,308 and 3,541 | 31 | Not traced |

None of the six lost machines and six shifts cost a payment. The last tenth's p99 was 860 ms against the second's 672, and a node's own memory 17.0 MiB against 14.8. Both miss the limit of 10%. What grew was not traced.

## After a takeover

A takeover of 1.5 s made payments take 5. The slow ones had all turned away from the best route just as it came back, and gone in pieces over thin lanes.

- The successor says that a bundle "did not arrive". The sender took that for a hop that is down, though it comes only on a new connection. It now goes the same way again, once.
- A second copy kept off the suspected relay until the first expired, even after that relay had answered.

This is seed 11 of 100 simulated nodes, one run each. Differences under 0.4 s are noise. [The trials](bad-hour-trials.patch) are a patch to 7ee4699c, chosen by numbers in `K`.

| Change | `K` | Bad | Worst second's p99, s |
|---|---|---|---|
| None | | 6 | 4.5 |
| **[No grace for the lost mirror](voters.md#the-grace-of-a-takeover)** | | 0 | 4.4 |
| **And the same way again** | 1,8,9 | 0 | 2.8 |
| Those, and tolls for full lanes add up | 2 | 2 | 3.1 |
| Those, and a corridor keeps its window after a brief silence | 4 | 2 | 2.8 |
| Those, and a full lane clears the paths to avoid | 3,10 | 0 | 3.1 |
| **Those, and a relay that has answered is used** | 16 | 0 | 2.8 |

The last shows no gain here. It was the cause of each payment of over 4 s that was read in the other trials.

## A busy sender after its takeover: not traced

Among 10,000 nodes, the busiest sender's payments were 5 to 20 s late for 27 s after its takeover, and nothing had refused them. Eight of its peers were lost with it, so all began with no routes and no prices, and its new machine was 85% busy.

The guess was the node's window, in which a payment keeps its place while it waits for a price. With 120 simulated nodes, half of them makers, on two full cores, giving that place up (`K=17`) changed the bad payments of four seeds from 319, 5, 9 and 6 to 158, 5, 12 and 8.
A longer first burst (19) gave 196 on the first, and both with the same for probes (18) gave 495, nearly all for want of a live price. So none was kept. A standby that keeps the table of routes warm has not been tried.
