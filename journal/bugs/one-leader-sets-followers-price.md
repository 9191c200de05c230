# One wrong leader of three set a follower's price

- **Found by:** Independent testing at scale.
- **Showed as:** 1.9% too much paid on every swap, or no price at all.
- **Cause:** Leaders with little life left were dropped before the vote, and a liar dates its own readings.
- **Fix:** All live leaders vote. A price lasts while a quorum that agrees with it does, and news replaces a snapshot before it expires.
- **Test:** `a_leader_with_the_freshest_readings_has_one_vote_like_the_others`.
- **Cost:** A follower whose leaders have old readings may reprice more often than `reprice_ms`.
