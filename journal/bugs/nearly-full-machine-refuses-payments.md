# A mesh that nearly fills its core refuses a few payments

**Open.**

- **Found by:** The simulator's test of twice the load that the cores carry.
- **Showed as:** In its lighter run, 39 payments were refused or late, where none may be. It passed at aac93412, and fails at aa49ddaa.
- **Cause:** Nearly all the refusals come in the first second after the load jumps, from a node's window, which takes the passing delay for an overload. Unrelated changes move them from seed to seed, so no one fix need have brought them.
- **Tried:** A longer line once payments are on time again, which was kept for [another bug](short-of-cores-recovers-late.md). Two of 30 fresh seeds still refuse 26 and 35.
- **Test:** `scale/nearly-full-machine-refuses-payments`, which is expected to fail. The simulator's test passes on its one seed again, which proves nothing.

## On real processes

The rolling restart's mesh of 60 nodes, with no fault, ran beside 7ee4699c on a core each of a crowded host. One run of 15 s at each rate:

| Packets a second | 7ee4699c | 4cf0f363 |
|---|---|---|
| 7,500 | All delivered, with a p99 of 0.9 s | 72 to 92% in each second, with a p99 of 1.1 s |
| 9,000 | 69 to 100%, with a p99 of 5.3 s | 39 to 84%, with a p99 of 2.4 s |

So this is mostly what [the fix for surges](../surges.md) costs: the window no longer learns a delay of over 0.25 s. A likely reason for the size of the gap is that shorter waits make smaller batches, since a hop took 94 µs against 76. That was not traced.
The script took such a core for a failed set-up in each of its forms. Its `--decay` form now keeps that demand, and is expected to fail. The others step their load down.

On a slower host, that mesh delivered 60% at 6,000 a second where 7ee4699c delivered 99%, and a calm run at 3,611 fell from 100% to 86%. Beside other work, some seconds fell to 70% even at 2,000.
Its payments take about 0.4 s at any of these loads, and the window takes 0.47 s for late. So the script's control now has a tenth of the load, and `--decay` keeps what it demanded.

## Five other windows, on a quiet host

One build took each setting from its environment. Twelve meshes ran at a time, on a core each, alternately with 7ee4699c, three times.
"Calm" is that mesh of 60 nodes at 8,000 packets a second: the share delivered from 2 to 7 s, and from 12 to 17 s, in each run.
"Surge" is 80 nodes with 30 s at 5,000 and at 16,000 payments a second: how many took over 5 s, in all six runs.

| Window | Calm, early | Calm, later | Surge |
|---|---|---|---|
| 7ee4699c, 18 runs | 82 to 100 | 97 to 100 | Not run |
| **As it is** | 92, 88, 50 | 100, 86, 88 | 17 |
| It learns up to 0.4 s | 82, 60, 82 | 100, 97, 98 | 16 |
| It learns up to 0.6 s | 94, 94, 81 | 96, 100, 99 | 92 |
| A line of 0.3 s in an overload | 67, 95, 84 | 86, 100, 84 | 979 |
| Both 0.4 s and that line | 69, 76, 69 | 76, 99, 100 | 41 |
| It tolerates a queue of 0.6 s | 56, 65, 96 | 82, 96, 98 | 9,765, and 25 USD lost |

At 6,000 a second the present window delivered 93 to 100% throughout. From 22 s on, every window delivered 91% or more at both rates. So on a quiet host most of the gap is in a mesh's first seconds, and no setting closes it.
Learning more looks better later on, by about the spread between runs. But the window then takes a slowly growing queue for the usual delay again, and aims at 1 or 1.5 s,
where `a_queue_never_becomes_the_usual_delay_however_mild_or_early_the_surge` allows 0.8. So none was kept. A fix needs a signal that tells a slow machine from such a queue.
