# Flights: journal each forward, and ask by id

This replaces [forwards are not journalled](forwards-are-not-journalled.md) and the trials of [blame](blame.md).

## The problem

Release 0873548 forgot a bundle at a crash, and also at its deadline. It then guessed what had come of it: with a ceiling for each pair of lanes, repeats that were priced again, two kinds of
question, a maker's best recent rate, and trials against the hub's captures. Of 100 bug pages drawn at random, 27 came from such a guess (model-labelled), and each fix collided with another guess.
Three scripts then broke the bound itself:

| Script | What it showed |
|---|---|
| `stalled-dollar-loses-honest-repeat` | At a crash of under a second, a neighbour with a bound of 20 made a relay lose 437, and an honest peer was blamed |
| `crowded-repeat-pays-customer-twice` | A customer paid in 450 and ended with 849.96, while the payment said `failed` |
| `dropped-fulfill-clears-blame` | Losses added up past the bound, on a lane that showed none |

## The rules

1. A bundle with money leaves only once its flight is durable. A start rebuilds every flight, with the credit, caps and position that it holds.
2. It is sent once, under a fresh id, and only the recorded amounts count.
3. On each connection the payer names its unanswered ids in `Open`. The payee forgets all other answers, and says T01 for an id that it does not know.
4. Each Fulfill and unclear Reject is kept until `Forget` or `Open`. No timer drops one.
5. A Fulfill counts only while the source waits. After a start, the source's `Open` says whether it does.
6. A deadline ends only the source's wait. The flight is then overdue. A Reject clears it, and a Fulfill makes it lost.
7. Open, overdue and lost flights count on both lanes, or against the account.

`tests/models/flights.py` tries every order of crashes, cuts, expiries and two prices, with a lying previous hop, next hop or both. Its ten worlds have 823,645 states.
Each of 24 ways to weaken a rule is caught. It leaves out real time, fees, accounts, ILP clients, retries, shares, write-offs, old books and standbys, and takes about 13 minutes of one core.

## Options

A throwaway patch measured the wait before anything was built: `remittances-small.toml`, 72 nodes, 30,000 packets a second and 3.1 hops, on 6 cores of a busy machine.
Each figure is the median and range of three alternating runs of 15 s.

| Commits | Option | p50, ms | p99, ms | Mesh CPU a payment, µs |
|---|---|---|---|---|
| Two mirrors, on disk | 0873548 | 76 (71–77) | 211 (211–227) | 1,982 |
| | (a) wait for the record | 80 (76–84) | 242 (231–258) | 1,950 |
| | (c) leave at once, and send a mark | 71 (63–72) | 236 (195–299) | 1,934 |
| No mirrors, 10 ms a sync | 0873548 | 203 (203–205) | 565 (557–598) | 1,819 |
| | (a) | 254 (254–256) | 778 (770–795) | 1,881 |
| | (c) | 193 (193–197) | 520 (508–524) | 1,833 |

- **(a) is built.** Over *h* hops it waits for 2*h* + 1 commits in turn, where 0873548 waited for *h* + 2. The table's figures are the patch's, and not this code's.
- **(b), journalling only swaps,** deletes no ceilings, and was as slow: a simulated p50 at two hops of 12.0 ms, against 12.2 for (a) and 10.5 before.
- **(c)** wins the wait back, and was [built later](marks.md). A bundle waits at each hop in the state that a revived flight has now, until its source's mark came. The IV of a payment's parts
  now comes from their contents, and ids are fresh, because with marks an attempt leaves before its number is durable.
- **Passing a Fulfill on before its commit** gave 10.1 ms, and can lose what was confirmed.
- **Journalling alone,** with flights still ending at their deadlines, removes the ceilings and leaves the trials. The model breaks the bound with it.
- **Two lines** that freed repeats from shares and dust from its room made four of the six forms of the three scripts hold.

## Choices in building it

- **Lost flights are sums.** Nothing more can be learnt of one, and rows would let dust take disk for good. Overdue flights stay one by one, and count against the lane's `count`.
- **A payment's late Fulfill is charged, and still lost on its lane.** To count it as owed would need a second outcome for an attempt, and the reversal of what a tally had recovered.
- **An account is held for the larger of a payment's reserve and its flights.** Holding both froze an honest customer's money twice. So a retry beside an overdue flight needs spare balance,
  and a customer who pays its whole balance no longer goes round a dead first hop, unless its operator gives it a `retry_allowance`.
- **A lost swap gives its position back,** though the model keeps it. It is a loss within a lane's bound, and to book it would let any neighbour spend a maker's loss budget.
- **Each next hop gets a part of what the others have left.** With a fixed part, two next hops together shut an honest peer out.
- **The feature bit is in a frame,** `Hello`, and not in the greeting. The logic does not see greetings, and 0873548 ignores an unknown frame even before a link is open.
- **A peer of 0873548 is only ever asked,** with a deadline that has passed. So its question needs no data, and one path serves a cut and a restart.
- **What version 3 had in doubt becomes blame.** It had no ids for most of it. After a clean stop there is none.

## What the second commit did to congestion control

Two constants of the sender assumed one commit a hop, and two tests of `simulator/overload.rs` failed. These are their scenarios on seeds 1 to 6, each change by itself.

| Hops that hiccup | Delivered, % | Mean |
|---|---|---|
| 0873548 | 97.0, 89.2, 93.1, 96.0, 93.8, 92.5 | 93.6 |
| Flights, where refusals narrow a corridor after 300 ms | 95.0, 83.5, 92.1, 94.9, 94.6, 93.1 | 92.2 |
| After 450 ms | 96.7, 84.4, 90.9, 95.9, 95.0, 94.2 | 92.9 |
| **After 600 ms** | 97.5, 84.7, 93.1, 95.9, 95.2, 95.3 | 93.6 |
| After 300 ms, with twice the tolerance for a late round trip | 95.0, 84.4, 90.3, 94.9, 94.6, 93.1 | 92.1 |

| Short of cores | The worst second's p99, ms | The fewest payments in a second |
|---|---|---|
| 0873548 | 844 to 1,343 | 5,576 |
| Flights, where a commit is late at 94 ms, or 62 with a full window | 909 to 1,851 | 4,073 |
| At 78 and 50 | 852 to 1,016 | 5,241 |
| At 62 and 42 | 745 to 811 | 4,729 |
| At 62 always | 852 to 918 | 5,812 |
| **At 70 and 62,** on a later commit | 868 to 926 | 5,606 |

On that commit, 62 always and 78 with 62 each still refused 10 or 15 packets after the surge on one seed, and 70 with 62 on none.
A short node's split of its money is as fair as it was: over 60 seeds, Jain's index is under 0.95 on 2 with 0873548, and on 3 with flights.

## Wrong guesses

- A late Fulfill to an outside receiver was first charged at once, at the packet's minimum. The receiver had 99.99 and the payment said 99.79. It now asks for the receiver's total first.
- An `Open` from books that may be old would erase answers that the latest books need. Such a node now withholds its last page until a hub has answered.
- A write-off of a loss that an overdue flight explained would have been counted again by the late Fulfill. A write-off now ends those flights.

## The cost on real processes

375 nodes at 200,000 packets a second for 20 s, in `dist` builds on 32 cores, alternately. Every run delivered everything, with a clean audit.

| Run | 0873548: p50, p99 in ms; µs a payment | c171b973 | Seconds that the host withheld from the second |
|---|---|---|---|
| 1 | 20.7, 42.0; 1,552 | 27.4, 79.9; 1,592 | 5.0 |
| 2 | 21.2, 44.5; 1,554 | 20.2, 46.1; 1,506 | 0.3 |
| 3 | 20.0, 41.5; 1,536 | 25.9, 53.8; 1,563 | 6.2 |

The medians are a quarter more wait for the same CPU, as the trial had foretold. But the two slow runs are also those from which the host took most, against 1.0 to 2.4 s for the release, so three runs cannot say how much of it is the extra commit.
