# A window that is on before the surge

**Problem.** [The node's window](overload.md) began only once commits were late. By then a surge had brought in many seconds of work:
on 0873548, what arrived had a p99 of 4, 18 and 25 s at two, four and ten times the capacity.

**Method.** Drills of 100 nodes on 6 cores, with the load generator on 4 others, in `release` builds. The rest of the machine had a load of 70 to 250, and the same
run varied by a fifth. A surge of 10 s starts from 7,000 payments a second, and clients repeat `busy` for 2 s. Times are from a client's last try. Each row is one run.

## The design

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

## What failed

- **The time of the node's own commits as the signal** needs no usual delay to compare with. But a light sender's commits stay quick while makers queue. On 3 cores at 34,000 a second it gave
  3,500 a second and a p99 of 10.0 s, against 5,800 and 1.7 s. `node-window-commit-time.patch` has both, and `K_MODE=1` chooses it. It also needs calls of its `time_commit` and `watch`.
- **Delay alone crushed the busiest sender,** from 1,000 places to 2, since its own rounds are the longest. So it keeps 80% of the places that it is used to.
- **Adding that share to the limit** let the delay run away at a distance of 400 ms. It is a floor.
- **A payment that kept its place while it waited for a lane** got other payments refused late.
- **Refusing in the API, unread,** was not built: `busy` says that the key is free, which only the logic knows.

## What is left

The aims were a p99 of 1 s, `busy` within 0.1 s and 90% of the best rate, up to ten times the capacity. Only the first is near, and only at twice the capacity.
A refusal costs the API's thread about 4 µs, and with repeats those took 1.8 of the 6 cores at 141,000 a second. The tail of refusals is those that waited in the line.
Why the last row recovers so slowly was not traced.
