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

## What is left

- Far receivers behind near peers show their distance [only by steady trips](bugs/far-receiver-gets-busy-on-full-machine.md).
- A payment that has been sent once cannot get `busy`. In the worst surge the last took 4 to 11 s.
- The window acts only where the sender's own machine is full.
