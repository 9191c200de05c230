# The treasury

**The problem.** At 25,000 USD a "day" one way, a maker's limit shut a corridor on day 4: 50 of 125 payments failed, then all. No event or problem said so at either node.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who moves the money | The operator's script | The node cannot deposit, and withdrawals of its own would go round the policy |
| What the funds are | The balance sheet, while it is reconciled | What the maker could sell now: it falls when a peer disconnects, and at each start |
| The pace | The last day, from hourly samples of business alone | The funds' own slope, which each deposit would turn. A short average would take each rush hour for a flood |
| Where a warning lives | In the journal, with a key | In memory: a restart would ask again for money that is on its way. In the history: a peer can cause warnings at will |
| When it ends | Once nine tenths have moved, or its cause and half its amount have gone | At the band's edge: funds that hover there ask for a move at each crossing |
| A maker's default | A warning at three quarters of a limit | One by the runway: just after a start a few swaps would raise it |

## What was wrong at first

- Any deposit ended a warning, and the next look gave a new key. Anyone can send a node a cent, so anyone could have made a script deposit again and again.
- A warning outlived its band, since half of its amount was still missing. The browser test showed it.
- Warnings for the unit's position and for the opposite one would both have been hedged, for one exposure. The unit now names its largest counterpart.
- A test gave a maker 1,050 EUR for a hold limit of 1,000, and a swap of 100 was refused for over 2 s with 540 left. A short account keeps a reserve. So `min` must cover the hold limits, and such refusals are counted as demand.

## Demand

Senders read a maker's room in its snapshot and stay away, so the maker sees little of what it loses. The sender's failed payments and refused quotes are the true count, and each counts once.
A hop cannot tell a second try from a new payment, and says so. `would_do` is the highest that `binding_limits` has given.

## Not done

The pace and the demand are in memory, and begin again at a start. A maker at par has no warning before a hub's limit but the problem at 1%.
