# User time in a mesh of light nodes

**Problem.** At 1,600,000 packets a second of remittances, 32 machines of 8 cores were 85 to 92% busy, and more than half of that
was user time. A payment of 21 packets cost 1,320 µs in nodes, hubs and mirrors, 177 in the witness and 86 in the load.

**Method.** The machine was shared, had load averages of 40 to 130 on 32 cores, and had no performance counters. So drills ran
*at the same time*, one for each build or setting: `remittances-peak.toml` cut to 80 nodes and 42,000 packets a second for 10 s,
which gives a node the headline's traffic. Identical drills then differ by about 3%, and only the figures of one row can be compared.
Builds had thin LTO unless noted. Two sets in which the drills starved, with a p50 over half a second, are left out.

## The roofline

A profile of 150 nodes, with 1.9 hops a payment, gave 891 µs of user time and 561 in the kernel for each payment.

| Work that the promises need | For each packet | For each payment, µs |
|---|---|---|
| SHA-256: an HMAC and a hash at each end, and a hash at each hop and in each witness | about 14 blocks, 0.8 µs | 17 |
| AES-GCM: each part at both ends, then TLS and the journal | 1.2 µs | 25 |
| Key agreement and prices' signatures | | about 15 |

So the floor is near 60 µs, or 3 µs a packet, and the mesh is 15 times above it. The rest has no peak. The engine is a third of it,
TLS and sockets a sixth, the API a ninth, and the allocator and the witness under a tenth each. Only `memmove` is above 3%.

What gave the cause away is that functions of a few instructions, such as the wrappers of `epoll_wait` and the clock, cost 7 to 9 µs a
payment each. A light node wakes several times for each payment, with a hundred other processes having run since, and misses in
every cache and in the table of pages. At twelve times the traffic for each node, the mesh spends 229 µs on the same payment. So the
gains are in fewer wake-ups, which is [the commits' business](commits.md), and in fewer pages and lines for each.

## What each change gains

| Change | User seconds, without and with | Gain in user time |
|---|---|---|
| jemalloc trims a thread's cache every 8 MiB, not every 64 KiB | 24.9 to 23.8, 22.3 to 22.3, 23.7 to 22.3, 25.5 to 24.3, 25.1 to 23.9 | 4% |
| The code lies in huge pages | 17.4 to 16.3, 17.6 to 16.8, 19.6 to 18.5, 19.8 to 18.2 | 6% |
| A profile-guided build, without huge pages | 24.3 to 21.0, 23.9 to 19.7 | 16% |
| `deploy/build-pgo.sh` against `dist`, both with all the rest | 20.2 to 17.6, 19.8 to 17.0, 21.0 to 18.4, 21.0 to 18.8 | 13%, and 6.5% of all CPU |
| Fewer allocations, and a cheap hash where no stranger picks the key | Not measured: the profile puts them at about 1% | |

**The allocator.** Trimming took 27 µs a payment, and refilling what it had trimmed 12. Fuller caches cost a node 0.8 MiB, and one arena
gives back 1.4. With single packets from one busy sender, on a starved machine, a payment went from 163 to 140 µs.

**Huge pages.** `MADV_COLLAPSE` on the program's code is the only `unsafe` in Tallow. The pages are the file's, so a machine holds them once,
but each process now counts about 4 MiB more as resident. Its own memory is the same. The code starts on a multiple of 2 MiB, which takes 9
bits from its random address. `MADV_HUGEPAGE` did nothing for a file that was already cached.

**The profile** is counted afresh by each build, since a stored one would go stale as the linker script did. That doubles the build, so
it is a script and not what `dist` does. It counts drilled nodes, so the few functions that are compiled apart for a plain node gain
nothing. Its hot code lies after the section that rounds off the last huge page, so 1.7 MiB of it is in small ones.

**The witness** went from 8% of the mesh's CPU to 5.4%, in separate runs. It wrote its file in every round, which was over a quarter of its time,
to outlive a kill that for most nodes comes only after the traffic. It also kept every bundle's expiry in a heap for 4 s. It checks all that it did.

## What was left out

| Idea | Result |
|---|---|
| The heap in huge pages too | 5% less user time, but more in the kernel, and 2.7 MiB more of each node's own |
| No random addresses, so that processes share branch history | 8% less user time in one run. Not worth the defence |
| `experimental_tcache_gc:false` | This jemalloc has no such option. The 3% that it seemed to gain showed the noise |
| A profile from a drill as it is | No gain. The drill kills its nodes, so only the launcher had written its counts |
| A profile that marks unused functions as cold | LLVM 22 fails on one in AWS-LC's bindings |
| Tallow's own TLS records | At most 3% of all CPU, by the profile. Not built |

## Cryptography on other threads

The plan was that one sending node on four cores would carry three times what it does on one. In drills of 30 nodes, where one sent
five sixths of the payments, its threads took this for each payment in the mesh:

| µs | Logic | Of that, the witness | Of that, cryptography | API |
|---|---|---|---|---|
| 21 packets | 49 | 4.4 | about 13 | 9 |
| One packet | 21 | 1.2 | about 2.5 | 6 |

With all of the cryptography moved, at no cost for the hand-over, four cores would carry 1.6 and 1.5 times what one does. The rest is
spread over planning, records, the history and tables of payments in flight, which are the books. It was not built.

At 1,600,000 packets of remittances the first sender's logic needs half of a core, so it does not bind. At 800,000 single packets that node
has 94,000 payments a second, and its logic carries about 40,000. That needs its payments split over several sets of books.
