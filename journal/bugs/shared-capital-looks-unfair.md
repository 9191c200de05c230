# With operators' own sizing, the lab called a fair split unfair

- **Found by:** Independent testing at scale.
- **Showed as:** A Jain's index of 0.62 in `short-account.toml` with `sizing = "operator"`.
- **Cause:** The measure. It took a lane to want money once a quarter of its hold limit was empty. With that sizing the limits add up to many times the capital, so a lane that had its whole share of the capital always seemed to want more, and to be passed over. No money would have been given to it in an ample account either.
- **Fix:** With that sizing a lane's demand ends at its share of the capital, and begins when half of that is used, which is when an ample account tops it up at once. The index is then 0.998, and 0.82 with the first half of that rule alone. The measure for planned limits, and the longest wait, are as before.
- **Test:** `scale/shared-capital-looks-unfair`.
- **Cost:** The measure takes each lane's share of the capital from the node, so it does not judge that division. The tests of `funding/targets.rs` do.
