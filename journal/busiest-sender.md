# The busiest sender

**Problem.** With single packets at 400,000 a second, the first sender has 47,000 payments a second, and the mesh delivered 92.8%, where
commit 6e2f396 had passed on fast machines. At 800,000 that sender has 94,000. The targets were that rate, and that four cores carry three
times what one does. **Both are missed**, and a sender of single packets is still slower than 6e2f396's.

**Method.** `one_node` gives one node CPUs to itself, keeps a fixed number of payments in flight, and prints each thread's time for a packet:

```
cargo build --profile dist -p tallow --bins --example one_node
target/dist/examples/one_node scenarios/one-sender.toml --role sender --cpus 4 --packets 1 --packet-usd 0.05 --in-flight 4000 --seconds 5
```

`--tallow` names another release's program. The rows of 21 packets have `--packet-usd 0.005 --in-flight 1500`. The receiver has 300 in
flight from each sender, and the relay 600. At the default of $0.001 the receivers ration receipts as dust, and the sender soon stops.

## The result

A quiet virtual machine of 32 cores, fat LTO, three alternating runs. The later commit also has new features and other pacing.

| Thousands of packets a second | CPUs | 6e2f396 | 0aa6ea8 | The logic's µs a packet, then and now |
|---|---|---|---|---|
| Sender, one packet | 1 | 52, 61, 61 | 46, 48, 55 | 11.9 to 13.9, and 11.7 to 14.2 |
| | 2 | 73, 72, 66 | 58, 55, 72 | 13.1 to 14.8, and 13.4 to 17.5 |
| | 4 | 72, 71, 84 | 54, 67, 60 | 11.7 to 13.8, and 14.8 to 18.1 |
| Sender, 21 packets | 1 | 539, 674, 626 | 614, 491, 401 | 1.2 to 1.5, and 0.8 to 1.4 |
| | 4 | 661, 711, 720 | 786, 827, 751 | 1.3 to 1.5, and 1.1 to 1.2 |
| Receiver, one packet | 1 | 98, 113, 93 | 118, 115, 94 | 6.3 to 8.0, and 7.3 to 9.4 |
| Relay, one packet, under half busy | 1 | 34, 35, 35 | 41, 43, 36 | 7.2 to 7.9, and 11.1 to 12.5 |

By the medians, four cores carry 1.25 times what one does with single packets, and 1.6 times with 21. The receiver's limit is about its share of
800,000. The relay's rate is bound by latency, and its extra time was not profiled. No maker was measured apart from that relay, which is the widest node.

## The roofline

| Work that a single-packet payment needs at its sender | µs |
|---|---|
| SHA-256, about 25 blocks | 1.1 |
| AES-GCM: a key, a part and a reply, then TLS and the journal for about 2 KiB | 1.5 |
| Writing that to sockets | 1.0 |

That is about 3.6 µs, or 9,400 cycles at 2.6 GHz, and the two threads take five to seven times as much. Before these changes the logic's time went thus:
keys, addresses and sealing 22%, sockets, TLS and the journal 12%, planning 8% (12% among 500 nodes), the history 7%, three sorted sets 6%, SipHash 6%, and
records 5%. No line of it is above 3%. The hot instructions are first loads and copies: a payment has a dozen allocations of about 3 KiB in
all, and they have left the cache by the time its answer comes.

The profile shows no one cause for the loss against 6e2f396. Adding up the gains below puts it at a quarter or more before them.

## What each change gains

These are from a busy shared machine, with thin LTO. The two builds ran at the same time on the same CPUs, so only one row's figures can be compared.

| Change | The logic's µs a payment, without and with | Gain |
|---|---|---|
| Timers and the pending list are sorted lazily, foldhash, and fewer copies | 19.0, 17.9, 20.6 to 16.5, 17.0, 18.5 | 10% |
| The API's thread prepares orders, and the history looks a key up once | 18.9, 20.4, 21.3 to 16.3, 15.5, 18.2 | 17%, and the API takes 2.1 µs more |
| Prefetching orders and payments | 19.5, 18.5, 18.7 to 17.7, 17.6, 17.5 | 7% |
| Cancelling a timer reads no cold item | 16.8, 16.2, 15.4 to 16.5, 15.4, 16.7 | None seen. New features came between the builds |

Amounts and addresses are also written without format strings, which took the API's thread from 5.4 to 4.9 µs.

**Preparing.** A payment's address, id and keys depend only on its order and its receiver. So does every part of its first bundle but the first, unless it
is streamed. A heavy batch makes them on the API's thread, which a node has anyway. The engine makes the same bytes by itself otherwise,
so the simulator needs no threads, and a test compares all that the network carries in both ways.

**The budget for inline work** allowed 10,000 payments a second. At 1,600,000 packets of remittances the first sender has 9,200, and its logic was full
with a batch that it served itself, unprepared. The budget is now 2,000, and 128 parts are sealed ahead where 32 were. In two pairs of simultaneous drills with about 7,800 such
payments a second from one node, its logic took 2.57 and 2.47 s where it had taken 3.48 and 2.88, and its API 1.5 s where it had taken under 0.4. Other changes came between those builds.

**foldhash** is seeded in each process, but is weaker than SipHash against one who can time many guesses. It is on the tables of payments, corridors, fees,
links, uncommitted rows and the graph. Bundle ids, which a peer picks freely, keep SipHash.

## Wrong guesses

| Guess | Result |
|---|---|
| The busy machine's figures would hold on a quiet one | There the new build looked 5% better than 6e2f396. Under load both wait for memory, which hid the rest |
| Work that moves to another core costs the same there | On the quiet machine a payment takes 18 to 22 µs on one CPU, and 25 to 28 on four. 6e2f396 takes 16 to 19, and 17 to 19. Probably the logic pays to fetch what the API wrote |
| One arena makes the two threads contend | Eight arenas: 16.0 to 18.2 µs, against 16.3 to 18.2 |
| The heap in huge pages | No gain in two pairs of runs |
| RustCrypto's AES-GCM, whose key lies inline and can be prefetched | 16.4, 16.1, 16.1 against 16.5, 16.1, 16.3, and the receiver 3% worse. Not kept |
| Short numbers are written faster a byte at a time | 53 to 103 ns for a record, against 55 to 63. Taken out again |

## Not built

| Option | At most, of the logic |
|---|---|
| Sealing first parts and opening replies on workers | 12%, less the fetching |
| TLS and socket writes on a thread, which adds a wake-up to every commit | 9% |
| Indexing the history on a thread | 4% |
| Remembering routes | 3 to 6% |

Together they would not double the rate. That needs a payment to stay on one core from its order to its reply, with several such cores, and only its
transfer crossing to the books.

## Another try

The target was three times the rate of 0873548 on four cores. That leaves the logic 6 µs a payment, against the 3.6 of the roofline. **It is missed, and the sender is still slower than 0873548's.**

| The logic's time before these changes | Share |
|---|---|
| Sockets and TLS | 13% |
| Planning, half of it prices | 12% |
| Sealing a part and opening its reply | 11% |
| Absorbing an outcome and ending the payment | 14% |
| Commits and the history's queue | 8% |
| Notices and Fulfills | 8% |
| Launching a flight | 6% |
| Looking its key up | 4% |

Copies were 14%, spread over all of these. Workers could take the sockets, the seals and the commits, which is a third. So they could not give three times, and were not built.

| Change | The logic's µs a payment, side by side on the same CPUs | |
|---|---|---|
| Orders that name no method are prefetched, a cipher is expanded where it is used, and an opinion prices a plan once | 34.0, 34.7, 38.8 to 27.9, 26.7, 33.1 | 18%. They were not timed apart. In the profiles, the key's lookup fell from 4.1% to 2.2%, and the cipher from 5.4% to 2.7% |
| Those, a part that is sealed in place, and other new features | 19.2, 27.6, 22.0 to 17.3, 23.3, 15.0 | 19% |
| That build against 0873548 | 15.9, 12.4, 10.7 to 19.9, 14.2, 22.3 | **Slower.** 44, 57 and 75 thousand a second, to 39, 38 and 38 |
| The heap in huge pages; four arenas; 1,500 in flight for 4,000 | | No clear gain, in two pairs each |

The machine had a load of over 100. One after another, the same builds overlapped wholly: 0873548 carried 39, 26 and 39 thousand, the build before these changes 27, 35 and 34, and the one after 28, 26 and 56.

**Remittances of 21 packets** to 200 receivers took the logic about 100 µs each in a drill, so about 9,000 a second fill it. Searches were 9% of that, and the kernel 16%.
Each delivery earns more searching, so a [ceiling](busiest-sender-search-ceiling.patch) of 2,000 such deliveries a second was tried. It lost: among 800 simulated nodes the p99 rose from 369 ms to 836, and 99.0% completed, for 99.8%.

## A third try

**The sender is still slower than 0873548's,** by about a quarter in its logic. The profile is as flat as before. Since that release a payment also journals its flight, hears a notice before its Fulfill, times its route and logs its attempt.

| Side by side, with a load of 90 | The logic's µs a payment, in intervals of 5 s |
|---|---|
| Names are split and hashed without calls, an opinion is one list, and keys are stored in one copy | 30.5, 30.4, 31.1 to 28.9, 29.3, 30.4. In a second pair, 30.4, 31.0, 35.0 to 31.0, 30.7, 34.8 |
| 0873548, against that build with its later changes | 24.4, 25.4, 24.9 and 30.7, 32.0, 30.8 |

So the gain is 0 to 5%. It was kept because the time in second opinions fell from 23, 24 and 18 µs of a simulated remittance to 12, 15 and 13.
