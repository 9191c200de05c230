# What was in doubt grew with every refused stripe

- **Found by:** Independent testing of suspected bugs.
- **Showed as:** 10,480 in doubt and charged, where at most 7,000 could have arrived.
- **Cause:** Replaced stripes were added up over all volleys, though the receiver takes only one volley from an offset.
- **Fix:** The payment journals its latest volley's sum, and the doubt is the largest of those.
- **Test:** `no_more_than_one_volley_is_in_doubt_however_many_were_refused`.
- **Cost:** One more stored field.
