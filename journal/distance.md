# Distance, on the guide's limits

## The problem

With round trips of 100 to 250 ms and no fault, 100 nodes on the guide's limits delivered 94.1% on seed 3, and 99.5% on seed 1. Nearly all the rest was `busy`, at two or three senders.

## The cause

Those senders had guessed their volume low. Each had three lanes, of which one stood at its cap while the others were 95% idle.

The first guess was the search. Nearly every plan that failed had run out of its budget after one offer. But a search that did offer the other lanes delivered no more: their peers carry little in that method, so they had set tiny limits of their own.
A sender often has only one wide lane, and must have its volume times the round trip in flight on it. Half a hold is too little.

## The options

What is in flight to a peer is prepaid, so by rule 2 it lies within the hold. Only what is in flight *from* the peer adds to what it can cost. The bound counted the larger of the two caps, and now counts `cap_in`.

| Option | Simulated, seeds 3 and 1, % | |
|---|---|---|
| Caps of half the hold | 99.23, 99.98 | |
| Caps of the whole hold | 99.996, 99.991 | It raised the bound by a third |
| **`cap` of the whole hold, and `cap_in` of half** | Below | The same bound. The guide now says so |
| That, and top-ups sooner by what is in flight | 99.97, 99.98 | No gain that shows, for more orders at the hub. Left out |
| A node's own payments ignore `cap` | Not built | It needs no setting, but overrides a limit that the operator set |

On real processes and fresh seeds, `scenarios/limping-maker.toml` with its line for distance missed the target of 99.99% on two seeds of three. Each is one run of a `release` build on 6 cores. What still binds there was not traced.

| Seed | 4 | 5 | 6 |
|---|---|---|---|
| The old guide's limits, % | 99.79 | 99.43 | 99.88 |
| The new guide's | 99.78 | 99.73 | 100 |

The defaults of `peer add` are unchanged. Programs change `cap` and expect `cap_in` to follow, which it would not if a default had set it. `status` names the cap where it binds.

## The value that would do

A full lane carries its limit once in each round trip, so the estimate is the limit times offered over carried, and half as much again. One rule serves all five limits.
The peak of what was in flight and refused would not do: it hides all that got `busy`.
