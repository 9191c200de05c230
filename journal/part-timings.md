# Timings of single parts

These were taken while each part was built, on a shared 32-core AMD EPYC that was busy with other work. They are single runs, times vary by a factor of two,
and none was repeated on the final code. They show where a part's time goes. The current figures are in [Performance](../docs/performance.md).

## Routes

`cargo run --release -p tallow-lab --example routing -- MEASURE SCENARIO` runs routes alone on a scenario's network,
with no money, sockets or disks. These are single runs on a shared 32-core AMD EPYC that was busy with other work.
Times vary by a factor of two.

`scale`, with 25 hubs, 30 methods, 40 countries and 10 to 200 peers:

| one node | 3,000 nodes | 30,000 nodes |
|---|---|---|
| lanes in the network | 38,136 | 460,434 |
| memory for routes | 4.1 MiB | 43 MiB |
| gossip to get the table | 2.2 MiB | 24 MiB |
| CPU for that, at both ends together | 6.5 ms | 78 ms |
| building the graph, at the first find | 10 ms | 220 ms |
| a first choice | 0.6 µs | 0.9 µs |
| a first and a second choice | 4 µs | 18 µs |
| a find and its report, while 5% are refused | 8.6 µs | 9.0 µs |

The larger network was measured without tolls for amounts and prices. Memory binds first, then the table's bound. The large graph is built in slices, so no one round takes all of
that time.

`amounts`, the time to choose a route for one payment and to count it in and out, on 3,000 nodes with limits set without foresight:

| sender | 1,600,000 packets a second in remittances | 800,000 in small payments |
|---|---|---|
| the busiest | 3.3 µs, at 8,800 payments a second | 1.3 µs, at 15,300 |
| the 10th | 7.3 µs | 3.7 µs |
| the 100th | 20 µs | 14 µs |
| the median | 46 µs, at 6 a second | 19 µs, at 10 |

A busy sender reads most paths off a tree that it keeps for each size of payment. A quiet one searches.

`start`, with 3,000 nodes and 5 ms links, in simulated time:

| | every table is whole after | messages | bytes |
|---|---|---|---|
| all start together | 4.3 s | 1,035,000 | 7.0 GiB |
| 500 restart together | 0.28 s | 105,000 | 1.2 GiB |
| one changes its announcement | silent after 0.09 s | 72,000 | 22 MiB |

`hostile`, with 300 nodes of which a tenth and the two widest fail every packet, and 40 are killed for 2 s. With
false routes, they also claim to be free, to convert everything and to be linked with each other. The share of payments
delivered, without probes:

| hostile nodes | routes | first try | within 3 | within 5 |
|---|---|---|---|---|
| stall | true | 93.4% | 99.92% | 100.00% |
| stall | false | 87.3% | 99.60% | 99.97% |
| skim | true | 98.3% | 99.91% | 99.99% |
| skim | false | 96.1% | 99.43% | 99.91% |
| fail in another hop's name | true | 96.6% | 99.90% | 99.98% |
| fail in another hop's name | false | 93.4% | 99.43% | 99.93% |

`crash` gives the same shares for each second of a scenario's kills.

## Prices

`tallow drill scenarios/price-subscribers.toml`: two makers push 30 methods a second to 200 subscribers, under
20,000 packets a second. After 15 s one of them also sends each subscriber 200 bad snapshots a second. One run
on a busy 32-core virtual machine:

| | Before the flood | During it |
|---|---|---|
| Packets fulfilled | 300,194 of 300,194 | 298,919 of 299,087 |
| Bad snapshots accepted | 0 | 0 |

The load is fixed and does not saturate a subscriber. The table below gives what each refusal costs it.

`cargo run --release -p tallow-engine --example price_costs`, for a maker of 30 methods, on one core of a shared
AMD EPYC virtual machine:

| Step | Time |
|---|---|
| Reprice, sign, and queue for 200 subscribers | 35 µs |
| Accept a snapshot (1,194 bytes) | 47 µs |
| Quote | 0.11 µs |
| Convert and settle | 0.46 µs |
| Refuse an unsolicited snapshot | 0.06 µs |
| Refuse a replay | 0.22 µs |
| Refuse a forgery, in a flood of them | 0.23 µs |

## Metrics, events and the first console

Measured by `node tests/browser/bench.js`, with a release build, on a 32-core AMD EPYC that other work kept at a load of 30 to 200. The
node has 200 peers and 398 lanes, and two of the peers are running. It has two mirrors. Chromium runs on the same machine, without a GPU.

| | Median | Slowest |
|---|---|---|
| `GET /metrics`, 101 times | 5.5 ms | 19 ms |
| Overview, from the click until it is fetched and laid out, 21 times | 31 ms | 52 ms |
| Peers | 78 ms | 97 ms |
| Funding | 68 ms | 104 ms |
| Prices | 23 ms | 39 ms |

Each row below is 40 pairs of one-second windows under one load, with the watcher on and off. Changes are means, with their standard errors.

| Watcher | Packets a second without it | Change in that | Change in the logic thread's time for each |
|---|---|---|---|
| A console at the forwarding node | 28,100 | +2.6% ± 1.9 | -1.4% ± 1.9 |
| The same, on a busier machine | 21,700 | -5.2% ± 4.9 | +1.9% ± 1.3 |
| A stream of every event at the sending node | 27,300 | -1.2% ± 1.7 | +2.6% ± 1.8 |

An open console takes 0.2% of a core from an idle node, on the API's thread.

## The simulator

| Command | Result | Time |
|---|---|---|
| `tallow sim --seeds 10000` | 3.8 million packets, no violation | 16 s on 32 cores |
| 300 nodes at 40,000 packets/s for 90 s, with a hub and 50 nodes killed | all delivered, clean audit | 170 s on one core, 1.8 GiB |
| `cargo test -p tallow-lab --test simulator` | includes 300 seeds | 12 s on 2 cores |

These figures are of commit 6e2f396, and the first two are of optimised builds. The machine is an AMD EPYC that was busy with other work.

## Drills

Offering a payment and reading its answer takes about 23 µs of CPU: 0.38 of a core at 100,000 packets a second on 80 nodes,
on a busy 32-core AMD EPYC. That is counted in `cpu_us_per_hop`.

A machine's record is 696 KB for all of a 3,000-node network at 4,000 packets a second, and at most 192 KB for each of 32 machines at 800,000, in runs of 10 to 20 s.

`cargo run --release -p tallow-lab --example plan -- SCENARIO` shows what this comes to. With the default keys:

| Nodes, countries, methods | 300, 12, 30 | 3,000, 40, 30 |
|---|---|---|
| Peers: least, median, most | 10, 14, 200 | 10, 14, 200 |
| Links, and the share inside a country | 2,897, 61% | 29,975, 83% |
| Hops on first and second choices | 2.08, 2.57 | 2.80, 3.17 |
| First and tenth sender | 15.9%, 1.59% | 11.7%, 1.16% |
| First and tenth receiver | 15.9%, 1.58% | 11.6%, 1.16% |
| First and tenth corridor | 9.8%, 2.05% | 3.9%, 1.14% |
| The same by Zipf's law alone | 18.0%, 1.80% | 12.6%, 1.26% |
| Payments across methods | 80.0% | 80.0% |
| Time to plan, on a busy 32-core AMD EPYC | 0.07 s | 0.5 s, or 1.2 s on 4 threads |
