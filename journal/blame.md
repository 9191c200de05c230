# Charging a loss to the lane that the packets came from

[Flights](flights.md) have replaced the ceilings and trials of this entry. A loss is still charged to the lane that its packets came from.

A relay loses money when the next hop counts a Fulfill and it does not. That shows on the next hop's lane, but the previous hop can arrange it: by not
sending a bundle again after a crash, or by making an answer late with a flood, a cut or a stall. Four bugs were different ways to do that, so closing each
way was not enough. The relay cannot tell which neighbour is at fault, so rule 6 of [the bound](../docs/internals/bound.md) counts the loss against both.

## Choices

- **Doubt counts at once.** The hub shows a loss only after the next hop has captured, and a neighbour can hold its packets for 15 s. Several crashes fit in that time.
- **Ceilings and listing together.** A ceiling alone costs no wait, but after a crash an honest peer that had filled its cap looks like a thief, and a few quick restarts shut its lane.
  Listing alone is exact, and costs every hop a second commit. So ceilings cover half of `cap_in`, and the rest is listed.
- **Only the same id clears a listed bundle.** Taking re-sent value off a pair's doubt would let a peer clear it with other bundles marked `resent`.
- **The hold gives way.** The bound stays `H + C`. If charges came only out of `C`, one next hop could use all of that in one go, and shut the peer's other routes.
- **Each suspect is blamed for all that it could explain.** A share would let a thief hide among honest peers.
- **A payee dates its captures.** The hub shows a capture's total, but not which Fulfills it was for, and on a busy lane that gap is larger than what a crash leaves in doubt.
  `Capturing` repeats the total at its place among the Fulfills. It tells nothing that the hub will not, it moves no counter, and nobody answers it, so books are still never reconciled.
  Without the total, a notice and the hub's report cannot be matched, since either may come first.

## Turned down

- The first version made a bundle wait until its pair's ceiling was durable, and kept a lane's ceilings to a quarter of `cap_in` in all. With many thin pairs many bundles waited:
  in the simulator, on disks of 40 ms, the median payment took 504 ms, against 442 without the rule and 446 now, and a test of overload failed. (The choice was made on a comparison with an
  older build's 270 ms, which overstated that cost.) The next version wrote a ceiling as its bundle left, which [left crashes uncharged](bugs/crash-before-ceiling-goes-uncharged.md). So a bundle waits again, but ceilings still cover half.
- Charging the previous hop for a late Fulfill moves the loss to the sender, who has been told R00 and may have paid again.
- Asking the next hop what it has earned would be exact, but no frame carries a balance, and older peers would not answer.
- Keeping a doubt until the lane is idle would need no new frame. A busy lane is never idle, so each outage of a next hop would shrink it for good.
- Stopping the lane until its next capture would too. It would stop honest traffic after every crash, and a receiver that holds packets could keep the lane from ever being still.

## What a next hop gains by lying

| It | And gets | Test in `blame` |
|---|---|---|
| Names a falsely high total in `Capturing` | Its senders blamed for their doubts, up to its own hold in all, as it could by capturing that | `a_false_total_of_captures_…` |
| Lets a bundle expire every few seconds, so that its trial never comes | Its own pairs' doubts kept, which the hold gives way for | `a_next_hop_that_keeps_putting_off_its_trial_…` |
| Fills the room of a lane that is blamed for 600 of 1,500 | 400 of the 450, so another route's 100 goes in pieces. With no blame it could keep 437 of 500 | `room_that_blame_has_narrowed_a_little_…` |

## Costs

- A bundle that takes a lane past half of its `cap_in` waits for one more commit at the relay. So does one above its pair's ceiling on disk.
- For 20 s after a crash a lane relays up to half less at once.
- An honest peer is blamed for drift that its packets met in a long outage, and has that much less room until a write-off.
- Two dishonest next hops together can stop an honest peer's packets from being relayed, until a write-off.
