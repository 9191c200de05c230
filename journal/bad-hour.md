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
The whole hour, 375 nodes and the full size have not been run.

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
