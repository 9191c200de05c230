# One scheduler, and one table of timers

**Problem.** The order of a round was written twice: in the server's driver and in the simulator's. Only the spacing of rounds and the intake of requests were shared,
so a change that gained in the simulator need not have gained on real processes. Reading the two side by side showed eight differences.

## The design

`tallow-scheduler` has no I/O. It says how to wait (`Doze`, `Rest` or `Listen`), which round a wake-up begins, and which step follows. The server's driver turns each
wait into one system call. The simulator asks it for the rest between full rounds and for each of their steps, and adds the wait for a core, each step's cost, and a freeze.

| Option | Why not |
|---|---|
| The scheduler owns the loop, and calls the driver through a trait | The simulator must leave a round between steps, to wait for a core |
| The drivers pass it facts, and it knows no `Service` | A driver can then leave a fact out, as the simulator has done with three. So the crate stands above the journal's, and asks the service itself |

## Where the two loops differed

**Each side was kept as it was,** so neither's behaviour has changed. The scheduler holds the server's rules, and the simulator does not yet ask it about these. [A patch](scheduler-waits.patch) makes it do so: see below.

| | The server | The simulator |
|---|---|---|
| One mirror's answer, while the commit needs another's | It is read, and gets no round for 5 ms | A commit's round for each answer |
| An answer that comes once the deadline has passed | One full round | A commit's round, and then a full one |
| A commit's round | It takes the process's one thread | It was paid for afterwards, and held nothing up |
| A warm standby after its poll | It dozes for 20 ms, and one round takes all the answers | A round for each answer |
| A start that is reading its history | No rest between its rounds | It rested like any process |
| The wait for a core | Measured at the end of every rest | Measured at the next round, however much later that began |
| Connections heard in a commit's round | They count towards gathering | They did not |
| The length of a rest | Worked out after a doze, if there is one | At the round's end |

Three things are the simulator's alone, and stay: rounds a fixed time apart with no commits' rounds (`Hardware::round`), an early commit after every frame, and a frozen process that begins a new round.

## How each cut was checked

`tallow sim --seed N`, for 400 seeds, before and after. Its output includes a hash of every byte that was sent, and when. All 400 were the same after the crate and the table of timers,
and again after the scheduler. The server makes the same system calls as before, in the same order. Its speed was not measured.

## The simulator on the server's waits

[The patch](scheduler-waits.patch) gives the simulator the server's side of all eight. It is not applied, since **two tests of overload then fail.** Its first form gave these, with no promise broken:

| Of 400 worlds | Same output | Full rounds | Payments that arrived |
|---|---|---|---|
| 165 with fixed rounds and no standby, where no difference applies | 165 | | |
| 102 with fixed rounds and standbys | 10 | 0.3% fewer | 20,715 to 20,821 |
| 133 with costs and commits' rounds | 0 | 0.9% more | 23,630 to 23,768 |

A full core is where it shows. These are 20 nodes on one core, in a surge to 44,000 packets a second of the 52,000 that it carries, on six seeds.

| The simulator | p50, ms | Seeds with a refusal | Tests in `overload.rs` that fail |
|---|---|---|---|
| As it is | 160 to 205 | 0 | None |
| A commit's round queues for a core at each of its three steps | 188 to 240 | 4 | `twice_what_the_cores_carry` |
| It queues only to wake | 162 to 234 | 2 | Not run |
| And a round that follows at once keeps the core. This is the patch | Not run | Not run | That one, with 13 payments refused where it allows none, and `a_mesh_that_is_short_of_cores` |

The first form was wrong, since a real round of 100 µs keeps its core. What is left was not traced. Either the simulator flatters a full machine today, because a commit's round holds nothing up,
or the patch is too hard on it, because its cores serve in order where Linux favours a thread that has slept. The costs in `cpu.rs` were also fitted to the old loop.
The next step is to drill both scenarios on one real core, and then to take the differences one at a time. The one thread and the measure of the wait for a core are the suspects.

## The table of timers

`node/timers.rs` has a row for each reason to wake: a name, a sentence and a slot. `Node::deadline` is the first of them.

A slot is read from the part that owns it. Copying the times into an array at each round's end was turned down: a commit's round during a rest never asks for the deadline, and would have paid for sixteen of them.
Only steps that wait for nothing but their time are skipped until it comes. Most also act on a commit or on news. A trial in which rounds skipped every untouched part gained 1%, alone and beside [other changes](light-nodes.md).

## Its cost

`release` builds of 0.5 and of ec2c2780, which has the scheduler and the other seams, ran the scenario of 375 nodes in turn on one machine of 32 cores. All delivered everything, with clean audits.

| | 0.5 | ec2c2780 |
|---|---|---|
| p50, ms | 21.5, 20.5, 20.5 | 17.9, 21.2, 25.9 |
| p99, ms | 57, 41, 42 | 40, 40, 62 |
| Mesh, µs a payment | 1,856, 1,854, 1,873 | 1,804, 1,878, 1,907 |
| Waiting for the host, s | 4.5, 1.6, 2.4 | 0.5, 1.8, 28.3 |

The target [cut down to 48 nodes](../docs/reference/lab.md), for 70 s with its machine lost at 25 s, had 512, 409 and 409 bad in a million at c665e3fd, and 614, 307 and 409 at ec2c2780.
Each audit was clean, each p50 was 541 ms, and every bad payment was a payee check with no answer.
