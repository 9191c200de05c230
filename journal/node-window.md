# A window that is on before the surge

**Problem.** [The node's window](overload.md) began only once commits were late. By then a surge had brought in many seconds of work:
on 0873548, what arrived had a p99 of 4, 18 and 25 s at two, four and ten times the capacity. It also refused 7% on 256 cores that were only busy.
With clients that retry, a simulated surge to twice the capacity left 47 payments a second of 3,700.

**Method.** Drills of 100 nodes on 6 cores, with the load generator on 4 others, in `release` builds. The rest of the machine had a load of 70 to 250, and the same
run varied by a fifth. A surge of 10 s starts from 7,000 payments a second, and clients repeat `busy` for 2 s. Times are from a client's last try. Each row is one run.

## The first design, which lost

It is `node-window-headroom.patch`.

The limit is the recent rate times the recent delay and one second more. Payments beyond it wait, unsealed and unrecorded. While the machine is short of cores and most
payments are late, lateness cancels that second, the line is short, and the rest are refused. The API seals nothing while there is a line.

| Before marks and one seal. The best rate was about 20,000 | Offered a second | Arrived | p99, ms | Refusals' p50 and p99, ms |
|---|---|---|---|---|
| The old window, from 3,700 a second | 30,000 | 17,800 | 10,355 | 1,024; 2,720 |
| | 76,000 | 11,900 | 12,452 | 1,098; 8,913 |
| 0.5 s of lateness cancels the second | 57,000 | 15,700 | 2,163 | 69; 590 |
| 0.2 s does | 57,000 | 14,400 | 1,008 | 65; 215 |
| The same, with half a second of headroom | 57,000 | 13,400 | 3,572 | 71; 573 |
| **0.15 s, with a share of the habit kept** | 29,000 | 16,700 | 901 | 60; 389 |
| | 57,000 | 16,700 | 1,065 | 66; 516 |
| | 142,000 | 7,700 | 1,737 | 84; 1,720 |

| With marks and one seal, on new seeds. All of 28,000 a second arrived | Offered | Arrived | p99, ms | Refusals | Delivered in the second second after |
|---|---|---|---|---|---|
| Seed 11 | 57,000 | 21,400 | 877 | 59; 459 | 100% |
| Seed 12 | 57,000 | 21,700 | 2,327 | 55; 557 | 99.4% |
| Seed 13 | 57,000 | 23,100 | 819 | 59; 291 | 100% |
| Seed 11 | 141,000 | 15,000 | 5,439 | 77; 1,311 | 68% |

### What failed on the way to it

- **The time of the node's own commits as the signal** needs no usual delay to compare with. But a light sender's commits stay quick while makers queue. On 3 cores at 34,000 a second it gave
  3,500 a second and a p99 of 10.0 s, against 5,800 and 1.7 s. `node-window-commit-time.patch` has both, and `K_MODE=1` chooses it. It also needs calls of its `time_commit` and `watch`.
- **Delay alone crushed the busiest sender,** from 1,000 places to 2, since its own rounds are the longest. So it keeps 80% of the places that it is used to.
- **Adding that share to the limit** let the delay run away at a distance of 400 ms. It is a floor.
- **A payment that kept its place while it waited for a lane** got other payments refused late.
- **Refusing in the API, unread,** was not built: `busy` says that the key is free, which only the logic knows.

## The design

The limit is the recent rate times a target: 2.5 times the usual delay, and at least 0.22 s more. Payments are refused once the delay has stayed near the target, on a full machine.

| What a trace showed | Change | By itself |
|---|---|---|
| The busiest sender never counted as starved, since its priority spares it the wait for a core. It queued without limit, and squeezed the rest. That was the slow recovery | Ask only whether the machine is full | At four times: a p99 of 12.5 s to 1.7, on networks of different sizes |
| A refusal cost a seal in the API, and a payment's whole state in the logic | Neither is made | 5,000 and 5,400 a second to 8,000, in noise of a quarter |
| The p99 is three times the target | 0.22 s of queue in place of 0.35, and 12 free places in place of 32 | 1.7 s to 1.0, for a tenth of the rate |
| A usual delay that hardly rises makes a busy machine an overload | It rises within seconds while few are refused. The line is long then too | At 8,400 a second on 3 cores, all arrived, against 72% with the old window |
| At a distance, one quick first payment set a low target, and the refusals then kept it low | The usual delay is at least the quickest of the corridors in use, and begins as a mean of 64 | Simulated at 95% of the capacity: 5,263 refused by the window, and then 0.1% by any rule |
| Hops refused at a lag of 125 ms, which two long rounds reach | 375 ms on a full machine | Within the noise: 7,200 and 8,000 a second |
| A quiet node's payroll began with nine payments | A burst of 2,048 | Not measured |

Half the longest spacing of rounds gained nothing. The simulator charged a refusal as much as a payment, 160 µs against a real 4.5, and so showed a collapse under every design.
It now charges 6, but still too much for payments that wait and are then refused, so its first second of a surge is worse than a drill's. That 47 above is overstated for the same reason.

### Two more that lost

| Patch | Gain | Why it lost |
|---|---|---|
| `node-window-slow-mirrors.patch` takes slow syncs for distance | With 200 ms on every disk of a full machine, three drills refused nothing. Without it, two of three refused a fifth | A starved mirror counts its wait for a core as a sync. A simulated surge to twice the capacity then collapsed, with a p99 of 12 s. Syncs must first be timed by the thread that makes them |
| `node-window-without-lag.patch` refuses for the journal's lag only after a second | It deletes a rule that refuses payments on machines that lose time to their host | A mesh whose disks are all behind took on a backlog of 8 s. It was tried only on top of the first |

## Where it stands

Drills of 50 nodes on 3 cores, which carried 8,400 to 13,700 payments a second as the load on the other cores varied. The surge lasts 10 s, and clients repeat `busy` for 2 s.

| Offered a second | Seeds | Arrived | p99, ms | Refusals' p50; p99, ms | Delivered in the third second after, % |
|---|---|---|---|---|---|
| 19,000 | 41, 42, 43 | 9,090, 9,882, 8,590 | 918, 1,425, 1,360 | 65, 74, 82; 205, 274, 426 | 100, 99.4, 100 |
| 38,000 | 41, 42, 43 | 8,019, 5,763, 7,580 | 1,065, 1,524, 2,163 | 80, 97, 104; 356, 655, 1,114 | 99.4, 95.9, 100 |
| 85,000, on an earlier build | 1 | 2,762 | 2,359 | 172; 4,588 | 78 |

## What is left

The aims were a p99 of 1 s, `busy` within 0.1 s and 90% of the best rate, up to ten times the capacity. Twice the capacity is near them, and ten times is far off.

- A client asks six times, so at ten times the capacity there are 60 refusals for each payment. At 4.5 µs each, they take as much as the payment does. The logic's inbox then backs up, and the API answers `unavailable`, which the drill repeats every 50 ms without end.
- A refusal waits for a round, and on a starved machine those are up to 80 ms apart.
- The window acts only where the sender's own machine is full. A surge at another operator's relay is left to the corridors, and its first two seconds have a p99 of 5 to 9 s.
