# The baseline

The baseline is commit **c665e3fd with [`baseline-lab.patch`](baseline-lab.patch)**, on `scenarios/bad-hour-whole.toml`. It is the first commit that runs whole remittances under every fault.
The patch has the lab's later fixes, and changes no node: dd22f0b2, c5a83821, 63a03549, 085fe7b1, and patience with budgets at the start. [Its table](where-the-time-goes.md) has every run.

```sh
git worktree add ../baseline c665e3fd
git -C ../baseline apply "$PWD/journal/baseline-lab.patch"
cargo build --release --locked -p tallow --manifest-path ../baseline/Cargo.toml
```

Run this on each of 32 machines of 8 cores. `HOSTS` lists all of them with commas, in one order, and `INDEX` is the machine's place in it, from 0.

```sh
tallow drill scenarios/bad-hour-whole.toml --seconds 345 --timing \
  --hosts "$HOSTS" --index "$INDEX" --dir /var/tmp/run --record "$INDEX.record"
tallow merge *.record --report report.json --html report.html   # anywhere, with the same build
```

It takes 8 minutes and up to 7 GB of each machine's own disk. With `--seconds 30 --set 'event=[]'` it takes 2 minutes. Such a record is half a megabyte.
Start the next run only once every machine has ended the last. Runs have the same keys, so a new node that meets an old hub stops.

Sets of machines differ by two times, and so can two runs on one. Run the baseline and the candidate in turn on one set, three times each, and give the stolen time beside each figure.

## The first baseline

That was commit **82623cd**. It is the first that does the whole main job, and has the README.

Later commits were compared with it on one scenario: `tallow drill` with 300 nodes, 8 hubs, 30 methods and 12 countries,
offered 200,000 packets a second for 30 s. These runs alternated, baseline first, on a 32-CPU AMD EPYC virtual machine
that ran nothing else. Every audit was clean.

| Commit | Fulfilled a second | Share | p50 ms | p99 ms | CPU µs a hop | CPU-seconds spent waiting for the host |
|---|---|---|---|---|---|---|
| 82623cd | 76,406 | 38.3% | 901 | 35,652 | 121 | 205 |
| | 63,780 | 31.9% | 852 | 30,671 | 137 | 173 |
| | 45,974 | 23.0% | 1,458 | 47,710 | 196 | 288 |
| 47e50c0 | 142,692 | 71.4% | 389 | 1,884 | 71 | 131 |
| | 136,511 | 68.3% | 340 | 2,015 | 75 | 117 |
| | 172,154 | 86.2% | 311 | 2,015 | 66 | 50 |

The medians are 63,780 and 142,692, a ratio of 2.2, and the ranges do not overlap. Neither commit meets the scenario's
99.9% and 250 ms, so this compares them under overload. The baseline takes on payments that it retries for tens of
seconds and then fails. The later commit completes all that it takes on, and refuses the rest.

The host was contended, as the last column shows, so some of the spread is the host's.

On a later day and a calmer host, the same baseline carried 195,000 to 200,000 a second with a p99 of 520 to 1,016 ms. So the
ratio of 2.2 was mostly how each commit bore a starved host. [Performance](../docs/performance.md) has the current comparison.
