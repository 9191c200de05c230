# A maker that follows its treasury may overshoot

**Open, and not traced.**

- **Shows as:** In one of 60 runs of `operators::week` on a busy machine, the trades' spreads were 999, 999, 1,261, 932, 868 and 706 ppm. One-way swaps only widen the spread, so the lean had turned round. The week then earns under 2 USD of spread, which the test no longer demands.
- **A guess:** A hedge and a deposit or withdrawal are asked for at once, and each removes the same position.
