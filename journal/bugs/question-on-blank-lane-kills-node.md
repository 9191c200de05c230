# A billionth from a neighbour stopped a node once that neighbour was removed

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** The node aborted after `peer remove`, and again after each start.
- **Cause:** A repeat that only asks is passed on even if the fee leaves nothing of it, and then needs no credit. So it was put in doubt on a lane that had never been funded. Such a lane is forgotten with its peer, and the doubt still named it.
- **Fix:** A bundle that gives nothing can lose nothing, and is not at stake. So only funded lanes are in a pair, and those are kept for good.
- **Test:** `blame::a_bundle_that_gives_nothing_is_never_in_doubt`. The script that found it takes minutes, and is not kept.
- **Cost:** None.
