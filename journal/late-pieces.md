# A second copy of a late piece, against shorter deadlines

## The problem

When the busiest maker froze, or sat on money and relayed probes, each piece that had gone its way waited out its deadline. That second's p99 was 4.6 to 5 s. The target was 1.5.

## The two designs

**Shorter deadlines.** The last hop gets 0.7 s in place of 4, which is about the least that a margin of 0.5 s a hop allows. It is one constant: [the patch](late-pieces-short-deadlines.patch).

**A second copy.** The payment stops waiting, and its flight does not. [Sending](../docs/internals/sending.md#second-copies) has the rules.

Both ran in the simulator on the network of `scenarios/limping-maker.toml`, with 10 cores. Figures are for seed 1, but drift after a kill is for seeds 1 to 3.

| | Before | Shorter deadlines | Those, and [lateness](lateness.md) | Copies, and lateness |
|---|---|---|---|---|
| The maker stalls money: the worst second's p99, ms | 4,784 | 1,786 | 1,343 | 266; 999 with the guards below |
| It is frozen for 5 s | 4,653 | 1,327 | 1,343 | 260; 868 |
| It is killed for 1.5 s: drift, USD | 0, 0, 0 | **9,291, 5,858, 3,565** | | Deadlines are as before |
| No fault, round trips of 100 to 250 ms: delivered | Over 99% | **34%** | | |

A short deadline turns every restart and takeover into the relay's loss, which flights had just ended. It would have to follow the distance too, and then gains little at a distance. So copies were chosen.

## What a copy costs

[Hedging was dropped](bundles.md) because a receiver can fulfil both copies. No seal prevents that: the receiver knows both preimages, and its last hops pay it. So someone must bear it.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who pays for the second Fulfill | The node, which chose to send the copy | The account. That was built first, and [broke the promise](bugs/receiver-takes-both-copies.md) that a payment costs at most its amount |
| How much | One limit for each asset over the node's life, less the copies under way. By default it is the largest cap, which is what one dead peer can hold up | Once for each receiver: keys are free. Only receivers with a record: a light sender has a record of nearly none. The budget of firm quotes: most nodes have none, and a thief could stop the quotes. The first lane's bound: a thief could close an honest lane |
| The first flight | Stays open, under a claim | Making it overdue needs no new state. But each slow and honest delivery would then be a loss on the lane, and `Open` would tell a restarted relay to give up its own flight |
| Its timely Fulfill | The node pays, and recovers it by the rules for late Fulfills | Debiting the account would need a refund where it has paid on the receiver's word |

A customer who is its own receiver can take the whole limit, after which late pieces wait for their deadlines. Firm quotes promise a cost, so they get no copies, and still wait 5 s.

## Wrong guesses

- **That any other route would do.** Where the slow maker was the only one, or was the receiver, the copy met the same stall and filled a second lane. It must now keep off the likeliest cause.
- **That copies are harmless under overload.** On one core at three times the load they cut the delivered share from 63 to 58%, and the worst p99 rose from 1.0 to 1.7 s. They now need a prompt probe, and stop while the mesh or the node is crowded.
