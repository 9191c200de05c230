# A billionth made a pair's ceiling worthless, so crashes were never blamed

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** A neighbour took a quarter of its cap at each crash of a relay, and its lane showed no loss.
- **Cause:** A ceiling was valued on the next lane at the rate of the bundle that raised it. A repeat that only asks is passed on even if the fee leaves nothing of it.
- **Fix:** A ceiling covers the sums on both lanes, and no rate comes into it.
- **Test:** `blame::a_bundle_that_gives_nothing_does_not_make_its_pairs_ceiling_worthless`. The script that found it takes three minutes, and is not kept.
- **Cost:** None.
