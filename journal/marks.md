# Marks: the commits of the way out run side by side

## The problem

With [flights](flights.md), each hop commits a bundle before it passes it on. Over *h* hops a payment waited for 2*h* + 1 commits in turn, where 0873548 waited for *h* + 2. On 375 nodes that was a quarter more wait.

## The design

A bundle goes to a relay at once. A mark follows when the node's record is durable and its source's mark has come. Until then the flight is in the state that a start gives it, so a crash needs no new rule.
`tests/models/flights.py --marks` tries every order of crashes, cuts and expiries with two relays, an old relay and liars.

| Question | Chosen | The other way |
|---|---|---|
| Who waits for the last mark | The last relay. It has a flight anyway | The last node, as first planned. It needs a table of held Prepares, and wakes a light node twice, for the same wait |
| A relay that makes a mark up | The bundle's last 8 bytes travel with the mark | Trusting it. The receiver could then have a payment that its sender forgot in a crash, and sent again or called failed |
| A mark that never comes | T03 after 1 s | T01 would blame the last lane for a slow commit at the first hop |
| A restart or a broken link before the mark | The bundle is refused, and its sender tries again | Journalling the 8 bytes, to save one retry for each crash |

## A second reading

It covered marks, one seal, notices and second copies. The runs on real processes had all four.

| Suspicion | Tried by | Verdict |
|---|---|---|
| Honest faults leave drift | World seed 734 at 36cdb849 | **True, and fixed.** A relay that restarts together with a mirror sends its last `Open` on a link in use. That named a bundle which still waited for its mark. The next hop denied it, then got it and fulfilled it, and the relay lost 7.72. Such a bundle is now refused. Leaving it unnamed would not do: it could overtake the last page, which drops its answer |
| A mark that is withheld, repeated, ahead of its bundle, on another link, without its bytes or with an absurd deadline | A Python neighbour at both ends of two relays, 3 runs of 80 bundles with 7 kills each | No bundle arrived unmarked, and the honest lane did not drift |
| A notice that is false, repeated, or followed by a Reject or by silence | The same runs | The neighbour was owed no more than its true Fulfills |
| A source that says nothing after its relay's restart | One such run | Two bundles drifted, as the protocol allows under rule 6. The run did not look at who was charged |
| A neighbour fulfils its own early bundles, and never marks them | 4 runs, with 45 to 50 fulfilled against a bound of 20 | It is owed nothing, and the first relay loses nothing |
| One seal passes a lane's limits | Reading | Caps and credit count the whole value, and a client still gets only packets |
| A payment is charged twice | Reading, and the test in `copies.rs` | **True by design.** A receiver that holds a piece and answers the probe draws a [second copy](late-pieces.md), and can take both. A new key lets it do so again |
| Any other promise | The checker for 100 s each: plain, with standbys, and from 0873548 (seeds 811 to 813, 217 faults) | All held. They did not show the first row's bug |

## What went wrong

- **An early bundle overtook the last page of `Open`,** which then ended it as unnamed. The first test was whether the page's commit had passed, and the page could still be in the gate. The witness saw it in the first seeds. The gate now records that the page has left.
- **Marks made an overloaded relay worse.** A bundle that it refuses cost it two frames. The test is a surge of five times at a relay that takes 400 µs a frame, on 12 seeds. A seed is bad if its p99 late in the surge is over 2 s, or anything is refused a second after it.

| Early bundles | Bad seeds | Payments a second |
|---|---|---|
| None | 0 | 1,106 to 1,278 |
| Not while the last Pong was late | 6 | 985 to 1,199 |
| That, and corridors narrow after 300 ms and not 600 | 4 | 915 to 1,223 |
| Not after a late Pong, nor in a narrowed corridor | 4 | 1,048 to 1,268 |
| Not after 8 frames of marks with nothing heard from the peer | 5 | 1,006 to 1,229 |
| After 4 | 2 | 1,057 to 1,219 |
| **After 2** | 0 | 1,077 to 1,248 |

Signs of congestion all come too late, since the harm is done in the surge's first second. In every row a round's marks share one frame, which also carries the `Forget`.

On real processes marks [took 9 to 15% off the median](notices.md#what-each-step-gains), for the same CPU.
