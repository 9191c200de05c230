# Five worlds in which the node was right

Of 4,000 fresh worlds, five failed at 40d0345f. Each was traced on that engine, and passes on it with only the lab changed. None lost money.

| Seed | Showed as | Cause | Change |
|---|---|---|---|
| 9732374 | A firm payment fails in a calm world, since its maker has no live price | The plan had that maker follow a maker with lanes in one method. Such a leader trades nothing and has no feed, so its follower never had a price | A maker follows only makers that trade |
| 9734736 | Two nodes can no longer pay each other | The sender's only peer had announced that it is free and converts everything, and a liar keeps its last announcement. It refused the true route for its real fee, which the slippage of 100 ppm did not cover. It had no price for its own route, and that refusal came last | The probe already repeats with a stated minimum after such a refusal, but looked only at the last one. It now looks at all, and the repeat must get through |
| 9732178, 9733307 | A charged payment to the node's own pointer is listed again | The world had made the store fail, and no point had the charge within the payment's 5 s | Trouble with the store counts as a fault that may use up the timeout. It must then be charged again, and complete |
| 9732520 | A bill fails with nothing in its way | A point had it 1.10 s before its node was killed. It looked 1.09 s later, and its first packet, with no money, was 9 ms old at the kill. After the start the store failed until the timeout | A point does not count if its node dies within 2 s, where it was 1 s: one to look, and one for the trips. Only then may a payment that failed for its store have made an attempt. It must still have sent nothing |

The last is the kind that [an earlier excuse](seeds-that-wait.md#a-bill-fails-for-want-of-its-store) tried to cover. That one allowed any attempt, whenever it began. This one still fails an attempt with no point before it, and any payment whose node lived for 2 s after a point. Our first form kept the 1 s, and did not cover this seed.

For the charged payment, the form that was run on 40d0345f also demanded that no point had the charge in time, and that nothing was tried. The check in force came with the work on restores, also allows for a jump of the clocks, and asks neither. `Stage::clearance` could narrow it again.

## What was left in the node

- A payment looks for its store once a second. Waking it when the point is stored would save up to that second after an outage.
- A payment reports its last refusal. In 9734736 an earlier one, "the sender's minimum is out of reach", would have told its sender more. The log of attempts has both.

## Tests that need no seed

| Cause | Test |
|---|---|
| An idle leader | `a_maker_follows_only_makers_that_give_prices`, on 300 plans |
| The liar | `a_stated_minimum_gets_past_a_liar_that_claims_to_be_free_and_to_convert`, on 120 networks. At 40d0345f, 2 of the first 30 fail |
| The store | The tests of `world/points.rs`, for the bill's check |
