# Notices: the commits of the way back run side by side

## The problem

With [marks](marks.md) and [one seal](one-seal.md) the wait was back at that of 0873548, and the aim was half. A Fulfill still waited for a commit at each hop in turn.

## Options

Throwaway patches on a scale model, against the same build without them. "Slow" has commits of 13 ms.

| Patch | CPU, % | p50, % | |
|---|---|---|---|
| Preimages go back at once, and each hop answers after its own commit and the next hop's | +2.8 to +4.7 | -8; slow -27 | Unsafe. It counts both lanes, so one crash makes a payer owe more than its payee earned. And one liar's silence holds every lane upstream |
| A relay answers at once, since its forward is journalled | -1.2 to +1.4 | -6; slow -27 | Bends "on disk before it answers" |
| Only the receiver waits | -3.1 to +0.4 | -18; slow -60 | Breaks it |

What is built mends the first: **a notice counts the source's side, and the answer counts the next hop's.** Three commits come in turn, however long the route.
A model of these rules held in 28 worlds of 55 million states, with crashes, cuts, expiries and a liar in any place. It leaves out prices, fees, holds, time and closed lanes.

- The last node sends no notice. A relay could pass it on as a Fulfill, and after the receiver's crash the sender would have been told `complete`.
- A due flight is three numbers in a table of its own. It has no source and no deadline, so nothing else that concerns flights need know of it.
- Closing a lane was to make its due flights owed. They stay due: a relay that has lost its commit is then still paid when it returns.
- A relay that crashes after a notice now loses nothing however long it is down. But a previous hop that then denies the notice gains what the relay loses, within its bound.
- In a simulated mesh that is short of cores, marks and notices cut what the worst second carried to under 4,800 parts. A process that waits for a core now sends neither.

## What each step gains

375 nodes at 200,000 parts a second over 2.2 hops, for 8 s, in `release` builds on 32 cores. One build had each feature switched on in turn, alternately with 0873548, three times. All was delivered, and every audit was clean.

| | p50, ms | p99, ms | CPU a payment, µs |
|---|---|---|---|
| 0873548 | 21.0, 19.5, 21.2 | 43.0, 38.4, 43.5 | 1,691, 1,637, 1,702 |
| Flights | 24.6, 23.8, 25.9 | 56.3, 46.6, 54.8 | 1,736, 1,730, 1,762 |
| And marks | 21.0, 21.5, 23.6 | 43.0, 47.6, 45.6 | 1,733, 1,731, 1,749 |
| And one seal | 19.5, 22.3, 21.0 | 41.0, 58.9, 47.1 | 1,683, 1,731, 1,725 |
| And notices | 17.2, 20.7, 17.2 | 33.3, 41.5, 34.3 | 1,715, 1,778, 1,723 |

Run by run, marks took 9 to 15% off the median, and notices 7 to 18% for up to 3% more CPU. One seal saved 0 to 3% of the CPU, far less than its trial, since light nodes pay for waking and not for bytes.
It made 46,900 packets of the 200,700 parts.
