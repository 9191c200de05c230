# Ten thousand nodes, and a hundred thousand

**Problem.** On 256 cores 3,000 nodes were ready in 9 s. 10,000 took 140 s, refused 4% at a quarter of the load, had a p99 of 3.2 s, and spent 6,183 µs on a payment.

| Cause | How it was known |
|---|---|
| A pull listed 4,096 nodes, and then waited for its peer's next turn | With the page cut to 410, 1,000 real nodes were ready in 119 s, against 33 |
| Any change rebuilt the whole graph | 24 ms at 3,000 nodes, and 94 at 10,000 |
| Each change woke every node once for each peer | 1.8 ms of an idle node, at any size |
| Thin lanes used up the budget for searches | Simulated: 2.7% busy, and none without a budget, at 1.3 to 5.5 ms a payment |
| The table was full at 40,000 | 82% of nodes were reached, and 61% of 50,000 |

Times below are from `release` builds on a shared machine, and vary by a factor of two.

## What was built

| Change | Gain, by itself | Cost |
|---|---|---|
| A pull goes on while its listing is full | 30 s for the 119 above, in a trial | |
| The graph is patched in place | One change takes 52 to 83 µs at 10,000, with its signature. The longest, with the next search, took 0.9 ms | Nodes that never pay hold a graph too |
| A search from both ends, and nine remembered paths, replace the trees | Nothing is regrown after a change. A new receiver takes 2,600 edges of 330,000 | A known one takes 0.7 µs, from 0.4. With 5% of tries refused at random, 41 µs from 22, at 3,000 nodes |
| Steady changes go in batches | Under one message a node for each change, in a test | A change may take two minutes to arrive. New nodes are as prompt as before |
| Guides and lookups | See the next table | A guide may hold 256 MiB, and learns whom its peers pay |

| `routing vast`: one node of 100,000, round trips of 300 ms | Cored | Grown |
|---|---|---|
| Reached, of 2,000 spread evenly | All | All |
| From no table to the first path, s | 0.6 | 0.6 |
| Most memory, MiB | 8.4 | 18.5 |
| Hops, against the best paths | 1.000 | 1.001 |
| For each receiver: ms of work; KiB | 0.7; 121 | 1.4; 145 |

## Options

| Option | Why not |
|---|---|
| Small nodes keep only the makers | By estimate those are 40% of the bytes, and 43 MiB among 100,000 |
| Each node keeps a share of the table, by id | With ten peers, those who hold one share are not connected |
| Lookups at 10,000 too | Half of all payments come from light senders, and nearly each would need one |
| Keep the trees, and repair them | A change at a node's own peer still costs a whole tree, and tolls on the first lanes spoil its estimates |
| Push changes along a spanning tree | One wake and one signature for each change are already over 5% of the payments' CPU |

## Thin lanes

**The wrong guess was that more searching would help.** The new search made the worst case worse, because the old one had mostly been refused, and so had kept to the best path.
This is 100 grown nodes at round trips of 100 to 250 ms, simulated, on the worst of five seeds. The trials are in [a patch](size-thin-lanes.patch).

| | Delivered, % | p99, ms |
|---|---|---|
| Trees | 99.2 | 1,278 |
| The new search. Without any budget it was no better | 96.9 | 3,080 |
| And no smaller piece on another lane | 96.8 | 2,425 |
| And refusals' tolls add up | 96.6 | 2,523 |
| And no far detour without a budget | 98.1 | 1,819 |
| And the first three refusals for room do not count as paths tried | 99.0 | 2,130 |
| **That, and a high toll where the sender's own bundles fill a lane** | 99.2 | 1,589 |

## What is missed

- Without the last row's two changes, 10,000 real nodes on 256 cores were ready in 54 s, of which the lab planned for 11. They delivered 92.6%, with a p99 of 4.6 s, for 7,036 µs a payment. All the rest was refused as busy. The senders of five of the 32 machines got 56 to 78%, and the others 92% or more.
- 1,500 real nodes on 32 cores, with a change each second, spent 18.3, 19.3 and 20.8 ms on a payment, against 19.8, 20.9 and 22.8. Their start and p99 stayed within the noise. Routing is a small part of a light node's cost.
- Planning 10,000 nodes is no cheaper: a tree served all of a sender's receivers at once.
- Guides that are joined only through nodes that rest do not learn of each other's parts. Nothing detects that.
- A busy sender with few peers, among 100,000, keeps the ways to only about 150 receivers.
- A flood can now fill 64 MiB at a guide, not 32.

## The start

1,500 real nodes on 10 crowded cores, one run each. The four changes were not run apart, and other work landed between the builds.

| | Ready, s | CPU, s | TCP segments | Dials in vain |
|---|---|---|---|---|
| Before | 73 | 485 | 4.8 million | 332,000 |
| After | 48 | 330 | 2.8 million | 223,000 |

- While a table keeps growing, its peers are told in turn. Every link had carried a summary each second, though a node pulls only twice a second.
- The drill asked every node for its status again and again, and each look pings all that node's quiet links. It now asks 16 at a time.
- It starts nodes from several threads.
- Its plan skips second choices, unless limits are planned.

Routes were 9% of the CPU that was left. The guess that nodes announce twice, and so cause signature checks, was wrong by reading.

A raised fee that has yet to spread costs a payment with a slippage nothing while it stays within that. An exact amount was refused on that route, and failed if it had no other.
That showed on a rig of 56 nodes with one node's summaries held back. The sender now traces the path, and its relays hand back their signed announcements.
Two other ways lost on paper. A fee in the Reject is hearsay, which any hop before could raise, and the largest announcement does not fit in a Reject.
