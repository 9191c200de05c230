# More time for a Fulfill that waits for a slow disk

A receiver must commit before it gives a preimage, and cannot undo that commit. If its disk slows down in between, the relay before it pays and is not paid.

| Option | Why, or why not |
|---|---|
| Admit only what the slowest recent commit allows | The bundles that are lost come before the first slow commit has ended |
| Decide a bundle only while no commit is under way | It ends the overlap of commits, and a busy relay always has one |
| A [notice](notices.md) from the receiver | The sender would confirm a payment that a crash can undo |
| A longer deadline for all | Every dead or stalling hop would hold its payments longer |
| The sender repays the relay | It cannot tell which relay lost, or prove that one did |
| **The slow node says so, and the hops wait longer** | Chosen. It costs nothing until a commit is slow |

The last was built, and [a broken link](time-to-restart.md) later got the same time, as did [a frozen hop](bugs/paused-source-swallows-delay.md). A node sends `Delayed` for each Fulfill that has waited 250 ms with no notice. The word goes back to the sender, which adds 5 s. Each hop then adds [no more than its source did](bugs/delayed-swap-blames-honest-relay.md), once, so the margins between hops stay.

The bound does not depend on deadlines. A maker still waits at most 6.5 s, which any sender could ask for anyway, so no option on its price grows.
A hop adds nothing if any hop before it is of the release before, or if the packet is not of a payment between Tallow nodes, since that would only pass the loss back.
