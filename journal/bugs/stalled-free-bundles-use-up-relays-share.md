# A neighbour with no money can use up its relay's share of the next lane

**Since [fixed](free-flood-shuts-honest-route.md) for a neighbour with no money.**

- **Found by:** Independent testing as a dishonest peer.
- **Shows as:** It keeps 14,336 packets of nothing in flight through a, b and c. 456 of 490 packets of a's own client get T04 at b. No money is lost.
- **Cause:** Shares do not compose. a gives the neighbour seven eighths of a lane's count, and b gives all that comes through a the same seven eighths.
- **Considered:** A smaller share for peers, which b would apply to a as well. A share that shrinks with the hops that remain, which helps only routes shorter than the attacker's.
  Having a shrink the share of its largest sender when another's bundle is refused further on. Each form has a hole. If only b's own refusals count, the attacker fills the lane after c instead.
  If any refusal counts, whoever ends a route can forge one, and shrink an honest sender's share. And with today's floor of an eighth, bundles that linger bring both shares down to that floor, where they are equal again.
- **Tried:** On a crowded lane, a T04 from further on takes a quarter of the way to the floor off the share of every other party with over a sixteenth of the count.
  The script then held, with 5 of 277 packets refused, and also when the bundles lingered for 2.5 s. But a second neighbour with no money could crowd the lane every 3 s, and answer its own bundles with T04.
  An honest sender that used half of the lane then had 418 of 608 bundles refused, and none of 576 without the change. That trades one free attack for another, so it was dropped.
- **Test:** `peers/stalled-free-bundles-use-up-relays-share`, which expects that bounded outcome.
