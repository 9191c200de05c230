# Setting one band renewed another's warning

- **Found by:** Independent testing of the operator's tools.
- **Showed as:** A second `rebalance_due` for 5,045 USD under a new key, after the band of EUR was set.
- **Cause:** Any change of a band or of the maker had every warning judged anew. So did its replay at each restart.
- **Fix:** Only a warning whose own band changed, or whose limit was raised, is. One that passes is journalled again, so that no replay judges it twice.
- **Test:** `makers/other-band-renews-warning` and `makers/spread-renews-warning`.
- **Cost:** None.
