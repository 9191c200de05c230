# Coming back from a power loss

**Problem.** After 6 of 32 real machines came back from a power loss, 6 to 22% of new payments were refused for up to 15 s. The same
outage as a drill event, which kills nodes and a hub but no mirror, was over in a second. A quicker growth of the senders' windows
had been [guessed at, and had not helped](outages.md#a-long-overload).

**Method.** Throwaway probes made every process log, each second, why it refused payments, how its tries ended, and its longest
round and commit. They ran first on one host, with 600 nodes as ten machines of which two were killed for 10 s. Then they ran on 25
real machines at 400,000 packets a second, of which six lost power for 10 s.

## A stalled node passed for a busy one

A machine whose two mirror machines are both down keeps running, and cannot commit. Its nodes answered T03, "busy", for the whole
outage. Every healthy sender heard that from a few receivers, took the mesh to be overloaded, and shrank its window to two tries.
On the one host, delivery fell to 13%, and was back only 5 s after the processes were.

Sending less does not help a node that has no mirror. So a journal that lacks copies, or whose commit has waited a second, now makes
its node answer T00, and senders go round it. In the simulator, with a fifth of 30 nodes stalled for 12 s, the share delivered in each
of the later seconds went from under 1% to 78 to 83%. The rest are the stalled nodes' own customers.

## Hopeless payments used up the CPU

With that fixed, the real machines delivered 94 to 96% during the outage, and then 74 to 90% for 11 s after the restart. Half of the
machines that had *not* failed were short of CPU throughout, with rounds of half a second in nodes that had almost no traffic.

There were about 50,000 failed tries a second beside 40,000 deliveries. In a profile of 3,000 nodes on one host, finding routes took
at most 4% of the CPU before the failure and 28% during it. Each path that a payment has tried puts a toll next to its source, which spoils
the search's estimate, so a fifth try looks at the whole graph. The free budget of "a hundredth of a core" was more than a core
on a machine with 120 nodes, and each search also paid towards a new tree, which no budget covered.

| Option | Verdict |
|---|---|
| A search from both ends, which tolls near the source would not spoil | Not built: a new search, for payments that mostly cannot succeed |
| Keep a tree with tolls for 4 s, not 1 | Not built: traffic would stay longer on second choices, for which holds are not sized |
| One smaller budget | Not built: hopeless payments would take it from those that one detour saves |
| **Two budgets: 100,000 edges a second for a payment's first three paths, and 20,000 for later ones** | Kept |

Two smaller things went with it. Tries on a blocked corridor now come out of the scouts' allowance at once, and not after a second in
which they starved other retries. And a node that has just restarted no longer rebuilds its graph for each piece of the table that
arrives, which it had done up to 16 times in a second.

## The first sender's backlog

The busiest sender has an eighth of the traffic, and its hub was among those that failed. Its holds ran dry in 2 s, so it came out of
an outage with up to 65,000 waiting payments. Whenever it refuses new ones, the whole mesh shows 88%. Each step below is one run on 32
machines at 400,000 a second, of which six lost power for 10 to 12 s. The first is the run above, on 25. The machines differed in speed from
run to run, and the [throttle was rebuilt](overload.md) between the first two.

| Step | Worst second after the restart | Why |
|---|---|---|
| The backlog goes all at once | 74% | 25,000 tries in flight, where 900 is usual. Its own commits took up to 2 s |
| A budget of 8,000 tries a second, which waiting payments poll | 86% | 200,000 polls a second, by my estimate, made rounds long. A round took in requests for only 2 ms, so the API's queue refused too |
| Booked turns; intake grows with the round; fewer searches earned by late tries | 88%, on slow machines | A lane that was full for a moment blocked its corridors, and so sent *new* payments to the back of the queue. It hardly drained |
| **Only payments over 2 s old book a turn** | **96.4%** | Kept |
| The same, with late tries earning 300 edges a delivery and not 50 | 89% | I had guessed that too little searching slowed the drain. More of it only put the sender's journal behind |

The drain is now bound by the sender's lanes, which are sized for its usual flow. That has a price: in the kept run, 1,479 packets of 17
million ran out of their 30 s, where none did when new payments were refused in their place.

A limit on the sender's own commit lag was weighed and not built. A node whose mirrors are always that far away would never have drained.

## A machine that is lost with its hub

This had been put down as a miss of the mesh. But a payment that begins or ends in a method at that hub can only live on what is
left in the holds, whatever the routes do. The report now has `hubs_up`, the payments with no such end. In the simulator, with
`lost-machine.toml` at half its rate for 35 s:

| Machine lost | All that count | p99, ms | `hubs_up` | p99, ms |
|---|---|---|---|---|
| 0 | 96.7% | 30,409 | 99.987% | 23 |
| 1 | 99.994% | 24 | 99.992% | 23 |
| 3 | 99.998% | 22 | 99.998% | 21 |
| 6 | 99.996% | 23 | 99.995% | 22 |

On 32 real machines the split held for delivery, but not for delay. With the machine of the first two hubs destroyed, `hubs_up` was 100% with a p99 of
3.4 s, against 95.6% and 31 s for all. Those payments probably crossed dry lanes at the dead hubs on their way, but that was not traced.
