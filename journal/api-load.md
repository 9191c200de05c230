# Getting payments in and results out

## The problem

The busiest node must take 15,000 payments a second, while 3,000 others take a few a second and must cost almost nothing.
Load is open loop, and a payment's latency ends when its caller hears of it.

## The shape of a batch

Compared on paper: a JSON array holds every result until the slowest payment ends; a WebSocket needs a second protocol
and cannot be used from `curl`; lines of JSON, streaming both ways in one request, serve a file and a long-lived sender
with the same code. The third was built. Against single requests (`tests/interop/bench.js api`, commit 60d6573) it carries
26,979 payments a second at 33 µs of CPU each, against 12,848 at 96 µs.

## What the profile showed

All figures here are from single runs of 3 s on a 32-core machine at a load average of 80 to 130, so rates moved by a
third between runs. CPU for each item was steadier, and decided.

| The API thread's CPU, µs | Batched payment | BTP packet |
|---|---|---|
| Each reply sent from the logic's thread (commit d3142ae) | 10.5, 7.7, 10.5 | 6.8, 4.6, 5.5 |
| A round's replies handed over at once | 7.5, 9.6 | 11.6, 6.2 |
| The same, polled outside the task's budget | 5.0, 4.8 | 4.0, 4.1 |

With a wake-up for each reply, the kernel's wake-up and switch paths were the API thread's two largest costs in a batch.
The guess was that one hand-over would fix it. It barely helped, and BTP got worse: p99 went from 198 ms to 1,258 ms.
Tokio gives a task 128 operations a turn. Once those were spent, the set of futures polled every other ready reply, got
nothing, and woke it again, so a burst of n replies cost about n²/128 polls. Larger bursts made that worse. The two
changes only pay together.

## Threads

ILP over HTTP costs a read and a write for every packet, and one thread carried 20,950 and 23,878 a second at 34 to 36 µs
each. Four more threads gave 43,955 and 47,077. A pool in every process would burden the idle majority, so it starts with
the 65th connection. It costs more CPU for each request (45 to 53 µs), which is why the first 64 stay on the one thread.

The target of 50,000 a second was met in one later run of three (31,600, 33,969, 60,419) on the loaded machine.

## The generator set the rate

ILP over HTTP stayed at about 49,000 a second. The generator's four threads spent 56 to 68 µs on a request, a fifth of it in the
system's allocator, and the node's four spent 36 to 41, half of it in the kernel. These are alternating runs of 2 s on a quiet machine.

| Node | Generator | A second | The API's threads, µs a request |
|---|---|---|---|
| As it was | As it was | 49,075, 56,160, 47,168 | 36.7, 36.3, 41.1 |
| Commit 1021372 | As it was | 46,837, 49,388, 49,612 | 35.9, 36.2, 38.7 |
| Commit 1021372 | With jemalloc, and its URL parsed once | 89,006, 73,744, 82,126 | 31.8, 33.0, 28.1 |

So all of the gain is the generator's. The node had two changes. It writes a response from one buffer, which took 34.0 µs against 37.6,
as means of five runs side by side on a busy machine. And 4,096 connections may wait to be accepted, where 128 could. A runtime for
each thread, in place of one that steals work, gave 39.2 µs and was dropped.
