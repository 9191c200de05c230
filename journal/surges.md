# A window that does not learn the queue

**Problem.** With 80 nodes on one core, a surge to five times the capacity lost thousands of USD, and 20,000 payments waited over 15 s.
[The node's window](node-window.md) aims at 2.5 times the usual delay, and three rules let the queue become usual: the mean of the first 64 payments,
the quickest payment of each corridor that was first used in the surge, and a slow drift up to 1 s.

## Options

One run each unless stated, on real processes. "Late" is over 15 s, in a surge of 30 s.

| Option | Result |
|---|---|
| Before | 20,671 to 29,615 late; 2,844 and 3,469 USD |
| No burst for a quiet node | 2,919 USD |
| That, and flights keep their places | 22,372 late |
| T03 for a bundle with under 3 s left | No loss, but 34,603 late and 17,215 failed |
| A raised priority from 2% of a core | 22,736 late |
| No mean of the first payments | 13 late |
| That, and no burst | 2 late, 246 flights lost |
| That, and no distance | Holds, but only 58% arrives at a distance |
| That, with distance from the rare Pings of before | 8,811 late: they time a crowded start |
| With eight Pings at a link's start | Holds in 9 of 12 runs. A mild surge has 5,346 late, and loses 3,724 USD |
| That, a drift up to 0.15 s, and `busy` for old unsent payments | Holds. At 86% of the capacity the simulator refuses 1 to 32 of 17,166 |
| **The same, up to 0.25 s** | Holds. The mild surge loses nothing and answers all within 3.5 s. The simulator refuses none |

The wrong guesses were that the burst or the freed places were the cause, that a full machine was noticed late, and that priorities would cure it.

## Probes fed the overload

On a core that lost 35% of its time, the mesh sent 700 to 850 probes a second, and as few as 30 tries. Every bundle was overdue, so every corridor fell silent and every route came into doubt.
Each silent corridor then sent several probes in one round trip, and probes take no place in the window. Four rules changed:

- In an overload, a try counts against its route only once the extra time of 5 s has passed.
- A corridor's probes are then twice the target further apart.
- An overload lasts while nothing comes back. It used to lapse after a second, and one node then took on 1,875 payments.
- The free places no longer grow with the delay that a full machine has learnt. They had reached 30 for each of 80 nodes.

Trial builds, on a host whose other load varied greatly, so rows compare only roughly. They never blamed a route in an overload.

| Option | Time lost | Late, in each run |
|---|---|---|
| Before | 35% | 233, 469, 1,693 |
| The third rule, and a rate that counts only payments that moved | 35% | 1,024 |
| That, and the first two | 35% | 4 |
| That, and 3 s for a price to come | 35% | 463 |
| **All four**, with or without that rate | 30% | 1, 0, 0 |
| All four, on a crowded host | 33% | 86, 67, 12 |
| A raised priority for a node that never sleeps | 30% | 11 |
| The same for one that leaves requests unread, or has long rounds | 30% | 23,793 to 40,832 |

## What is left

- Far receivers behind near peers show their distance [only by steady trips](bugs/far-receiver-gets-busy-on-full-machine.md).
- A payment that has been sent once cannot get `busy`. In the worst surge the last took 4 to 11 s.
- The window acts only where the sender's own machine is full.
