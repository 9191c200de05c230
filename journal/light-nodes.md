# What wakes a light node

**Problem.** Among 500 nodes at 20,000 packets a second, a payment took about 8,000 µs of the mesh's CPU on 32 cores, where 3,000 is wanted. With 375 nodes, 0873548
passes at 600,000 packets a second and misses at 700,000. The aims there were twice that rate, and half the wait at 200,000 for no more CPU. **All three are missed.**

**Method.** `release` builds, on AMD EPYC virtual machines. [A probe](light-nodes-probe.patch) sums each round's CPU by its cause. On a shared machine, drills of 160 light nodes ran
side by side on the same 10 cores, with the load that pacing sees fixed at 55%. Other drills ran alone on 32 quiet cores, and are one run of 11 s unless a table says otherwise.
On one machine the mirrors are local and there is no gateway. [Runs on many machines](full-size-runs.md) have their own page.

## The roofline

These are 250 light nodes before any change, with 2.2 hops. Threads that write files or serve HTTP add about 870 µs.

| Cause of a round | Rounds for each payment | µs for each round |
|---|---|---|
| The order, Prepares and Fulfills | 5.4 | 260 |
| A commit's answer | 7.4 | 143 |
| At mirrors | 9.5 | 97 |
| At hubs | 3.4 | 158 |
| Funding's timers, and hubs' answers and news | 4.9 | 139 |
| Prices | 2.2 | 161 |
| The own disk | 2.6 | 69 |
| Nothing that the probe knows | 1.2 | 104 |

A round that does next to nothing takes 100 µs, since every line that it touches is cold. No function of Tallow's has 1% of the profile. So the cost is the number of rounds.
The payment's own 5.4 and their commits' answers come to about 2,200 µs, which is the floor while nothing is batched. The other 27 rounds are what can go.

## What each change gains by itself

| Change | Without and with, µs a payment | Gain | Cost |
|---|---|---|---|
| Empty batches go with their history's commit, unanswered | 7,288 to 6,837; 6,641 to 6,370; 7,086 to 6,647 | 5.5% | |
| The same, added last, on 500 nodes | 6,429 to 5,918; 6,523 to 5,805; 6,303 to 5,742 | 10% | **Left out:** see below |
| Shared memory to a local mirror or gateway | 6,837 to 6,548; 6,370 to 5,983; 6,647 to 6,274 | 5.3% | `unsafe` code, and two or three open files at each end |
| Mirrors gather for 2 ms and hubs for 5, while many call | 500 nodes: 7,866 to 5,525. With half of each, 6,635 | 30% | p50 from 9.2 ms to 13.6, or 10.8 |
| The same at 200,000 | 1,724 to 1,657 | 4% | p50 from 15.6 ms to 19.7 |
| Closer rounds on a half-empty machine: 150 ms over the root, for 400 | At 200,000: p50 26.9 ms to 14.7, p99 63 to 31 | Half the wait | 8% more CPU |
| Rounds half as far apart again on a full one, up to 60 ms | At 1,000,000: 472 to 440, and p99 573 ms to 113 | 7% | |
| No penalty for a late mirror, as a bound on the rule that was kept | At 1,000,000: own-disk writes from 0.06 a payment to 0.02 | Unclear, since the host robbed the first run | |

Spacing is now 400 ms over the root from 77% of the cores, and goes by the fifth power below. The longest round stays 40 ms.

**The wider rounds on a full machine were taken out again:** 900 ms from 90%, which is [this patch](light-nodes-wider-rounds.patch). The figures below were measured with them.
Where other work fills the machine, a pause gathers nothing, and each hop only waits. Ten streams with one packet in flight each carried 118 and 124 packets a second, against 301 and 393 before, and a script that took 26 s no longer ended in 90.

**Empty batches** cannot be rarer, since a hub must hear of new history within half a second. So [a patch](light-nodes-empty-batches.patch) makes them cheap. It is not applied, though the totals on this page include it.
Their answers were also how a node noticed a hub that was cut off silently. Before the patch pinged a hub that has been quiet, the simulated surge at a relay also failed with it, and was not traced.
**With that ping, most of the gain is gone,** and the tail is longer. These are three alternating runs on 32 quiet cores, of db190089 without and with the patch.

| | Without | With |
|---|---|---|
| 375 nodes at 200,000: µs a payment | 1,736, 1,738, 1,762 | 1,716, 1,736, 1,755 |
| Their p99.9, ms | 34, 34, 36 | 46, 54, 45 |
| 500 nodes at 20,000: µs a payment | 5,918, 5,889, 5,545 | 5,560, 5,525, 5,595 |

**Shared memory** carries the connection's TLS bytes. Without TLS it would save perhaps 4% more, but the memory's other end would need a proof of its own. A plain Unix socket
was estimated at half the gain. The bell is an event counter to which zero is added: adding one could be made to block by a hostile gateway.

## The result

Three alternating runs each. The later build also has marks and one seal. The first two rows are of 8 s, and the others of 20.

| Packets a second | Build | CPU, µs | p50, ms | p99, ms | Passes |
|---|---|---|---|---|---|
| 20,000, on 500 nodes | 0873548 | 7,868, 8,237, 7,956 | 9.7, 10.2, 10.0 | 39, 38, 38 | 3 |
| | Now | 6,133, 5,766, 5,696 | **14.8, 14.3, 14.1** | 41, 40, 39 | 3 |
| 200,000 | 0873548 | 1,576, 1,612, 1,558 | 21.2, 24.1, 21.2 | 41, 51, 41 | 3 |
| | Now | **1,641, 1,659, 1,634** | 18.9, 19.5, 18.4 | 32, 36, 33 | 3 |
| 600,000 | 0873548 | 689, 700, 696 | 44, 46, 46 | 95, 112, 101 | 3 |
| 1,000,000 | Now | 459, 456, 450 | 59, 56, 52 | **434, 418**, 147 | **1** |

Every audit was clean, and as much capital was locked. At 1,000,000 only the first two seconds miss: each later one has a p99 under 140 ms. An earlier build at 1,200,000 settled at 150 ms or less
after five seconds. Believing a full machine at once did not cure that. First searches and key agreements are the next guess.

## Fairness among short nodes

With the new empty batches, `scale/eight-short-nodes-starve-a-lane` once got a Jain's index of 0.917, where it wants 0.95, and three seeds all fell. **That they were the cause was a wrong guess,** as far as more seeds show.
Of seeds 301 to 320, those that ended within 200 s gave 0.887 to 0.989 without them, with 2 of 11 under 0.95. With them it was 0.943 to 0.989, and 1 of 8. The index moves with any change.

## What standbys cost

At full size, a machine with 312 idle pairs sent 55,000 TCP segments a second, and used 1.6 cores. These are 120 nearly idle pairs with spares, in six groups on one machine, each with a gateway. It is one run of each build.

| For each pair, in a second | Before | After | By |
|---|---|---|---|
| The primary's rounds for heartbeats | 9.3 | 4.4 | One round for all mirrors |
| Its writes to sockets | 16.2 | 3.0 | Heartbeats go through the gateway |
| Wake-ups of its pulse | 5.0 | 0 | Rounds put the thread's timer off |
| The standby's rounds | 7.4 | 1.5 | A poll every 2 s, one report for it, and 20 ms for the reports to gather |
| Its writes to sockets, and to its disk | 5.1; 1.0 | 3.1; 0.5 | The same poll |
| Its CPU, µs | 1,190 | 560 | Those, and replaying only what is new |
| All segments | 75 | 49 | |

Most of the 49 were the gateways' streams, which cost a machine the same for 20 pairs as for 300. Gateways have since gathered heartbeats for 20 ms, which was not measured.
The price is that a standby which hangs counts as ready for 4 s, and not 3.

Under load, these are 240 nodes in three groups, at 40 packets a second each, with standbys and round trips of 40 to 300 ms. The machine was shared, so only the counts are sure.

| For each payment | Rounds | Wake-ups | Segments | µs |
|---|---|---|---|---|
| Before | 54.9 | 98 | 83 | 12,089 |
| The changes above, and a drill's delayed frames cause no round | 55.2 | 117 | 74 | 12,868 |
| Mirrors count the journals behind a gateway; clients wait at a standby; empty batches | 38.2 | 68 | 65 | 11,006 |
| Without standbys or distance: before; after | 41.1; 34.0 | 68; 54 | 46; 48 | 8,730; 8,540 |

- **The second row was worse.** A mirror gathered only while many connections spoke, and the heartbeats had been those connections. So between machines, without standbys, it had never gathered. Its syncs fell from 9.6 a payment to 2.8.
- **Five rounds a payment were the lab's own:** one for each delayed frame that left. The thread still wakes for those.
- **A client whose answer was late asked the standby ten times a second.** It now waits there. The standbys' HTTP threads woke 0.4 times a payment, from 1.2.
- **A mirror or gateway costs a tenth to a third of a core, however little it carries.** The lab gave each machine of the 10,000 five mirrors, and now gives it one. That changes the deployment and not the product, and was not measured by itself.
- One heartbeat for a whole machine was turned down. A gateway is not trusted, and cannot tell that a process is frozen.

**3,000 µs is still far off.** 500 nodes take 6,303 to 6,523, or 5,742 to 5,918 with the patch, at a p50 of 11 ms and a p99 of 32. The nodes' 21 rounds a payment are now 6.8 for its own frames, 6.1 for commits' answers, 3.6 for hubs, 2.0 for prices and
0.9 for the own disk. Marks and notices cause about 1.4 of the first. By estimate, no single cut that is left gains over 5%.

## What was left out

| Idea | Result |
|---|---|
| Each node on one core | 7,036 µs against 6,514, and 1,397 against 1,424 among busier nodes |
| The heap in huge pages | 2 to 4% less CPU, for more memory |
| No random addresses | 7 to 8% less. Not worth the defence |
| A commit's round only opens the gate | Not built. Lines of payments, listings and halts all act on a commit, and it is worth about 2% |
| A snapshot's number shares its payment's commit | Not built. About 2% by estimate, and it changes when a price may be used |

## One busy sender

Nothing was gained. With flights and before marks, one sender on four cores carried 43,400 single packets a second, against 55,200 for 0873548, in one run each on a shared machine
with data in memory. Its logic took 14 µs a payment on one core, and 21 on four. Copies were over a quarter of that, spread over many callers, and no other function
had 4%. So three times the rate needs several workers, which were not built.
