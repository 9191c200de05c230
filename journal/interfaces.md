# Each interface beside the last release

**Problem.** Only batches had been timed since the first release, so another interface could have become slow unnoticed. One had.

```
TALLOW_PREVIOUS=tallow-0873548 BENCH_UNPACED=1 BENCH_SECONDS=1 node tests/interop/bench.js
```

These are `release` builds with two mirrors each, in three alternating runs of a second, on 10 cores of a machine with a load of 100 to 260. **One build's runs differ by up to three times**, so only a large gap shows.
The later build is shortly before 8d4832f6. For history, searches and statements it is 32dc5084.

| Interface | Size | 0873548, a second | Now | CPU for each, µs, then and now |
|---|---|---|---|---|
| A lone payment over four hops | 1 | 32, 37, 41 | 48, 47, 48 | 6,150 and 12,100, with five nodes' idle time |
| Payments singly | 1 in flight | 90, 84, 99 | 108, 78, 68 | 2,330 and 3,460 |
| | 512 | 13,067, 9,665, 9,317 | 14,136, 8,707, 10,289 | 128 and 135 |
| A batch | 1 in flight | 94, 74, 70 | 116, 98, 79 | 2,400 and 2,830 |
| | 2,048 | 31,355, 29,093, 36,329 | 34,033, 29,336, 30,191 | 31 and 32 |
| A file | 30 rows | 435, 402, 465 | 410, 409, 342 | 578 and 810 |
| | 70,000 | 34,424, 22,192, 26,895 | 15,074, 24,698, 24,250 | 39 and 46 |
| Quotes for one address | 1 in flight | 7,384, 12,062, 8,250 | 9,053, 12,434, 8,795 | 90 and 92 |
| | 64 | 24,654, 17,124, 13,807 | 25,624, 20,637, 10,607 | 65 and 54 |
| BTP | 1 in flight | 176, 199, 390 | 161, 197, 394 | 1,710 and 1,560 |
| | 256 | 32,306, 27,961, 28,037 | **25,726, 22,386, 15,419** | 20 and 25 |
| | 8,192 | 110,776, 91,666, 50,553 | 56,848, 101,557, 55,459 | 14 and 21 |
| ILP over HTTP | 1 in flight | 395, 131, 122 | 282, 116, 361 | 2,630 and 1,440 |
| | 2,048 | 16,506, 10,016, 24,238 | 15,446, 22,938, 18,204 | 93 and 74 |
| Open Payments | 1 invoice | 20, 26, 14 | 35, 17, 23 | 13,100 and 23,100, with idle time |
| | 40 at once | 328, 192, 286 | 258, 271, 211 | 3,250 each |
| Webhooks | 1 event, from its order | 101, 114, 110 | 87, 105, 129 | 2,940 and 7,060, with idle time |
| | A backlog of 20,000 | 46,983, 31,233, 57,341 | 41,880, 69,365, 47,823 | 56 and 50, with the payment |
| Pages of history | 100 entries | 553, 723, 706 | **510, 424, 435** | 748 and 1,130 |
| A search | The last entry | 744, 1,480, 1,605 | 1,169, 1,588, 1,559 | 244 and 186 |
| | Entries, 300,000 back | 550,000, 554,000, 543,000 | **455,000, 472,000, 416,000** | 1.8 and 2.2 |
| A statement | 20 lines | 21,399, 16,262, 14,520 | 17,187, 17,014, 14,913 | 26 and 29 |
| | 50,000 | 123,000, 133,000, 108,000 | 135,000, 147,000, 113,000 | 3.5 each |

`ilp-connector`, which keeps its balances in memory, carried 5,915, 8,800 and 5,567 packets a second with 256 in flight, for 216 µs each. By the medians Tallow carries 3.8 times as many, for a ninth of the CPU.
With one in flight it answers in 0.24 ms, where Tallow waits 4.7 ms for its disks.

**The worst gap was in quotes,** at 42% of the earlier rate alone and 44% with 64 in flight. Each had come to ask its receiver whether the account exists. An answer now serves for up to a second, unless a payee is named.
The table flatters that, since it quotes one address: the first quote for an address still takes a round trip.

Pages of history, long searches and BTP are slower in every run, and were not profiled. A payment's row now has its route, which may explain the first two.

## Those three, profiled

A page's JSON takes twice as long to write, since each payment shows its route. The console needs that. Nearly half of a search is reading rows. BTP has no gap in CPU.
These are three alternating runs with a load of 90, in µs of CPU for each.

| | A page of 100 | An entry searched, 40,000 back | A BTP packet, 2,048 in flight |
|---|---|---|---|
| 0873548 | 815, 750, 797 | 2.41, 2.05, 2.16 | 20.8, 22.3, 22.0 |
| Before | 891, 903, 883 | 2.85, 2.65, 2.81 | 21.9, 21.8, 22.9 |
| Fewer copies of each text, foldhash, and cheaper names | 915, 897, 887 | 2.78, 2.55, 2.50 | 22.4, 23.0, 22.2 |
| Those, one-byte fields read without a call, and [boxed packets](interfaces-boxed-packets.patch) | 878, 845, 874 | 2.43, 2.34, 2.23 | 21.7, 23.9, 22.4 |

Searches were 30% dearer than that release's, and are 8% dearer. Pages are still 10% dearer. The boxes gained nothing, and were taken out.
