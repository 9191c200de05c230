# Where the time goes in the bad hour of whole remittances

**At [the baseline](baseline.md), 551,791 remittances in a million are bad, where the target is 100. The median takes 12 times its limit.**
The machines are full before any fault, so the events hardly show. An earlier run on other machines had 223,450.

This is `bad-hour-whole.toml` for 345 s, through its first lost machine, on 32 shared AMD EPYC virtual machines of 8 cores. It offers 18,900 remittances a second.
Traffic between the machines goes through tunnels on their own cores. The audit was clean, and heard every witness.

## The table

`tallow drill --timing` made it, and [its page](timing.md) says how. The limit is two direct round trips, for the check and the payment, with the quickest hops and commits that the run showed.
A quote that is refused and asked for again counts under "refused as busy". So do all earlier tries of a payment that its client had to send again.

| Where the time went: 40256 payments followed, one in 163 |    ms |
| -------------------------------------------------------- | ----- |
| The client's wait, p50                                   |  3604 |
| The client's wait, p99                                   | 54002 |
| The limit, for the median payment                        |   312 |
| The limit, in one trip                                   |   162 |
| From: the direct round trip                              |   144 |
| From: a quick hop, there and back                        |   2.5 |
| From: a quick commit                                     |   6.0 |

| Phases, ms                                              | Typical | Slowest 1% | Machines' means: half |  90% | The last |
| ------------------------------------------------------- | ------- | ---------- | --------------------- | ---- | -------- |
| Refused as busy, or its node was down                   |    1543 |      67911 |                  1401 | 7045 |    20462 |
| The check and the quote                                 |    1234 |       9752 |                  1061 | 1687 |     3105 |
| Waiting for a maker's price                             |      34 |        103 |                    71 |  111 |      160 |
| Waiting for room on the sender's lanes                  |     0.0 |        0.0 |                   0.0 |  0.0 |      0.7 |
| In the sender's other lines                             |     102 |        190 |                    91 |  185 |      294 |
| Waiting for a probe                                     |      25 |        122 |                    96 |  188 |      236 |
| Pauses between tries                                    |     0.9 |        106 |                  19.6 |   39 |       52 |
| Earlier tries and pieces                                |      94 |        175 |                   217 |  285 |      324 |
| The last bundle: the sender's commit                    |      26 |        2.4 |                    36 |   57 |       83 |
| The last bundle: relays' commits, out and back          |     184 |        9.2 |                   213 |  285 |      327 |
| The last bundle: the receiver's commit                  |      35 |        2.6 |                    49 |   68 |       79 |
| The last bundle: the distance of its route              |      98 |        5.0 |                   127 |  171 |      211 |
| The last bundle: else on links, or unread until a round |     171 |       10.8 |                   210 |  266 |      293 |
| The sender's last commit                                |      30 |       10.3 |                    42 |   75 |      102 |
| The API and the load generator                          |      41 |        2.4 |                    36 |  100 |      248 |
| Not traced, since a node's notes were lost              |     6.4 |        0.0 |                   5.7 | 16.5 |       39 |
| All                                                     |    3625 |      78400 |                       |      |          |

| Machines                                      |  Half |    90% | The last |
| --------------------------------------------- | ----- | ------ | -------- |
| Its clients' p50, ms                          |  3146 |   4653 |    13631 |
| Its clients' p99, ms                          | 23331 |  35652 |    94372 |
| A bundle's mean stay in one of its nodes, ms  |   122 |    207 |      271 |
| Computing, %                                  |    38 |     47 |       48 |
| In the kernel: sending, waking and writing, % |    33 |     37 |       39 |
| Waiting for a disk, %                         |   0.7 |    1.1 |      3.0 |
| Idle, %                                       |  13.1 |     23 |       49 |
| Taken by the host, %                          |   9.1 |     28 |       69 |
| Threads that wait for a core                  |    33 |     68 |       76 |
| Disk writes a second                          |  1734 |   1964 |     2058 |
| Disk kB a second                              | 31879 |  35918 |    44003 |
| TCP segments a second                         | 81388 | 105205 |   124528 |
| Of those, sent again                          |    46 |     70 |      226 |

| Cores                   | Running | Waiting for one | µs a payment | Time slices a payment |
| ----------------------- | ------- | --------------- | ------------ | --------------------- |
| Nodes' first instances  |      68 |             745 |         3549 |                    25 |
| Nodes' other instances  |      39 |             389 |         2026 |                  14.8 |
| Mirrors and gateways    |    13.6 |              26 |          715 |                   5.8 |
| The load                |    10.9 |              41 |          575 |                   3.0 |
| Hubs                    |     1.9 |            17.4 |           99 |                   0.5 |
| All else on those cores |      41 |               - |         2154 |                     - |

| Why the last payments were last         | Typical | Slowest 1% |
| --------------------------------------- | ------- | ---------- |
| Bundles sent                            |     0.7 |        0.2 |
| Amount, USD                             |     426 |        387 |
| Did not arrive in full, %               |      59 |         99 |
| Sent again by its client, %             |      66 |        100 |
| Stopped to fetch a price, %             |    10.9 |        1.7 |
| Waited for room on a lane, %            |     0.0 |        0.0 |
| Waited in another line, %               |    13.3 |        1.2 |
| From the three busiest senders, %       |     8.1 |         99 |
| An instance of its sender was down, %   |     6.9 |        0.0 |
| An instance of its receiver was down, % |     5.2 |        7.9 |
| Met a node with a limping instance, %   |    16.1 |        3.5 |
| Met the machine whose host took most, % |     7.1 |        2.5 |

| Commonest among the slowest, %                                                        | Typical | Slowest 1% |
| ------------------------------------------------------------------------------------- | ------- | ---------- |
| Refused: the firm quote has expired, or has been paid or withdrawn: ask for a new one |     0.0 |         98 |
| Refused: the lane has too little credit                                               |     2.5 |        1.0 |
| Refused: the maker has no live price                                                  |     0.9 |        0.5 |
| Refused: the node's journal is behind                                                 |     5.1 |        0.2 |
| From node1149                                                                         |     0.0 |         99 |

| The last machines | p99, ms | Load, times the mean | Taken, % | Idle, % | Faults |                         Longest phase |
| ----------------- | ------- | -------------------- | -------- | ------- | ------ | ------------------------------------- |
| Machine 23        |   94372 |                  4.0 |     18.0 |      23 |        | Refused as busy, or its node was down |
| Machine 22        |   38797 |                  2.4 |     13.6 |      26 |        | Refused as busy, or its node was down |
| Machine 20        |   36176 |                  1.3 |      4.5 |    11.8 |        | Refused as busy, or its node was down |
| Machine 6         |   35652 |                  1.9 |      5.4 |    10.5 |        | Refused as busy, or its node was down |

| The busiest threads     | Ran, % | Waited for a core, % |
| ----------------------- | ------ | -------------------- |
| node814 on machine 11   |     57 |                   34 |
| node276 on machine 29   |     33 |                   64 |
| node131 on machine 9    |     31 |                   58 |
| node2579 on machine 15  |     31 |                   65 |
| node1665 on machine 20  |     28 |                   69 |
| node252-2 on machine 0  |     27 |                   42 |
| node494 on machine 11   |     25 |                   36 |
| node468-2 on machine 29 |     25 |                   55 |

## What it says

1. **The machines are full.** The median one is 13% idle, and 33 threads wait for its 8 cores. A third of its time is in the kernel. Nodes use 107 cores, and tunnels and other work 41.
   Of the typical 3.6 s, 2.8 s are refusals and the check and quote. The last bundle's distance is 0.1 s, averaged with payments that sent none.
2. **One thread cannot serve the busiest sender.** node1149 orders 2,200 a second, and 99.8% of them were bad. In the quietest run it was running or waiting for a core 98% of the time, and 94% were bad.
   The three busiest senders had 38% of the bad payments, and 82% in the earlier run. All 3,000 senders had some, so mending those three is not enough.
3. **An overloaded sender wastes its work.** Its API answers `unavailable`, which a client has to repeat. Quotes and payments share that line, so 745,665 checked quotes expired, after the lab's 20 s, before their payments were taken.
4. **Primaries hand over for want of CPU, to machines that are as full.** The logs have 2,053 such handovers, 460 takeovers came in the first 15 s, and the report counts 1,915 as needless. A mirror was swapped for a spare 1,040 times.
   With no event at all, 30 s had 430 to 790 needless takeovers.
5. **A check that gets no answer in 3 s ends its remittance:** 190,768 here. It was also the only cause of a bad payment among 48 nodes on one machine.
6. **The lost machine is the smallest problem.** Its standbys served after 1.3 s, and 2.2 s at most. The bad share had risen to the same level before it was lost, at 300 s.

Bad payments in a million, by the minute in which they were ordered. The shift begins at 150 s, and the last column has 45 s.

| Cause | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| **All** | 538,399 | 494,894 | 516,924 | 521,050 | 626,523 | 633,582 |
| The node's machine is overloaded | 188,789 | 180,091 | 200,681 | 169,376 | 219,653 | 212,270 |
| Too many of your requests are waiting | 121,378 | 109,596 | 103,703 | 120,937 | 105,537 | 151,002 |
| The firm quote has expired | 102,817 | 113,978 | 89,280 | 127,905 | 140,752 | 110,827 |
| The routes to the receiver are full | 33,559 | 29,477 | 37,318 | 34,016 | 48,178 | 38,208 |
| Its payee was not checked | 24,681 | 17,256 | 28,589 | 21,777 | 41,944 | 45,444 |
| The node's journal is behind | 18,432 | 11,629 | 16,273 | 15,107 | 22,452 | 20,863 |
| Nothing refused it | 10,190 | 10,136 | 9,111 | 8,080 | 10,991 | 14,257 |
| The lane has too little credit | 8,731 | 6,050 | 6,474 | 5,643 | 6,281 | 7,359 |
| All, in the earlier run | 186,720 | 188,975 | 212,351 | 205,138 | 229,511 | 349,724 |

The worst 60 s had 642,560. Senders knew of payouts after 7.1 s at the median, of which 4 s are the firm's, and 37 s at p99. 411 had not heard at the end.
Holds locked 43 s of traffic, and nodes had 266 s at the hubs in all. The drift was 98,878 USD, or 65 ppm, and the worst lane lost 22% of its bound. The load offered 0.2% of the payments over 100 ms late, and none over 0.8 s.
The logs have 55 warnings that nothing backed some customers' balances. That was not traced.

## Every run

All are `release` builds of c665e3fd. Build 1 is that commit alone. Build 2 adds pauses after `busy`. Build 3 is the baseline, less its patience with budgets. Only runs on one set compare.
"Calm" is the target with no events, and "size" is `ten-thousand.toml`, whose payments are plain.

| Set | Run | Build | Bad in a million | Arrived, % | p50, ms | p99, s | Mesh, µs | Needless takeovers | Stolen, %: half; 90%; worst | Audit |
|---|---|---|---|---|---|---|---|---|---|---|
| A | Target, 30 s | 1 | 142,484 | 97.5 | 975 | 23 | 6,604 | 151 | 6; 19; 34 | Clean |
| A | Target, 345 s | 1 | 223,450 | 86.0 | 1,294 | 86 | 7,199 | 1,233 | 7; 16; 39 | **[Failed](whole-remittances.md#the-audit-of-fees)** |
| A | Calm, 30 s | 2 | 246,811 | 93.5 | 1,704 | 30 | 6,834 | 611 | 11; 37; 66 | Clean |
| A | Size, 30 s | 2 | 57,333 | 95.6 | 369 | 5.8 | 7,090 | 6 | 8; 28; 41 | Clean |
| B | **Target, 345 s** | 3 | 551,791 | 57.3 | 3,604 | 54 | 10,786 | 1,915 | 9; 28; 69 | Clean |
| B | Calm, 30 s | 3 | 556,479 | 60.3 | 3,539 | 33 | 10,620 | 790 | 12; 60; 73 | Clean |
| B | Calm, 30 s | 1 | 262,550 | 89.8 | 1,704 | 44 | 7,323 | 430 | 8; 35; 61 | Clean |
| B | Calm, 30 s | 3 | 363,117 | 80.6 | 2,621 | 34 | 8,217 | 726 | 17; 35; 61 | Clean |
| B | Calm, twice | 3, first without dd22f0b2 | [Never started](whole-remittances.md#budgets) | | | | | | | |

CPU is for each payment that arrived, so it rises as more fail.

**Build 3 did worse than build 1 in both of its calm runs, and the cause is open.** The hosts also took more in both, and two runs of one build differ by half.
The other suspects are the lab's: dd22f0b2 wakes a resting process to let delayed frames go, and clients now pause between tries and give up a quote after 10 s. The run that was to tell them apart never started.
So a later commit must be compared with the baseline as it is built, in turn on one set, and never with the figures here.

## Beside the figures of 40d0345f

Those came from a throwaway probe, on other machines, and their quantiles count parts. Their remittances had no standbys, were paid out at once, and were found by polling a list.

| | Whole remittances then | Calm now, four runs | Size then | Size now |
|---|---|---|---|---|
| The limit, ms | 335 | About 335 | 15 | 17 |
| p50, ms | 664 | 1,704 to 3,539 | 307 | 369 |
| p99, s | 4.2 | 30 to 44 | 10.7 | 5.8 |
| Bad in a million | 14,753 | 246,811 to 556,479 | 103,552 | 57,333 |
| Mesh, µs a payment | 5,587 | 6,834 to 10,620 | 7,157 | 7,090 |
| The median machine: computing; kernel; idle, % | 32; 28; 29 | 41; 31; 16 in the first | 39; 31; 21 | 39; 30; 18 |
| Nodes' threads that wait for a core | 319 | 904 in the first | 759 | 1,008 |
| From the three busiest senders, % of the slowest | 8 | 100 in the first | 60 | 68 |
| Stolen, %: half; 90%; worst | 6; 53; 55 | See above | 5; 25; 30 | 8; 28; 41 |

Size is as it was. Whole remittances cost a fifth more or worse, which fills machines that had a quarter to spare. Standbys, three statuses in place of one, and the firms' event streams were not measured apart.
The peak of plain payments was not run again. It had a p50 of 97 ms against a limit of 14, and 217 bad in a million.
