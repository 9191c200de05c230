# A maker that followed its treasury ended with the opposite position

- **Shows as:** In one of 60 runs of `operators::week`, the trades' spreads were 999, 999, 1,261, 932, 868 and 706 ppm. One-way swaps only widen the spread, so the lean had turned round.
- **Cause:** Money that moved before a hedge took the position off, and the hedge took it off again. In the week, the band had 600 USD withdrawn where hedges had spent 450. The next two hedges then left the dollars 150 and 235 short, which by hand gives just those 932 and 706 ppm. A deposit that overtook its hedge did the same to the other side. And a withdrawal of the unit that waited for a peer was asked for again.
- **Fix:** A hedge opens no more of a position in the unit than the other positions explain. A hedge under a warning's key counts the money that has moved since that warning as delivered. A withdrawal that waits counts against the next.
- **Not chosen:** Stopping every hedge at zero would hide what a maker buys ahead. Taking a due deposit off the hedge would shut the corridor while the bank is slow.
- **Test:** Three in `engine/treasury.rs`. The week holds every trade to its spread, and their sum to 2 USD.
