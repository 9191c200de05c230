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
