# An older snapshot was accepted once its maker was pushed out of the cache

- **Found by:** Independent testing with a neighbour that lies.
- **Showed as:** A lower number was taken 0.9 s after a higher one.
- **Cause:** Eviction kept the time of arrival, and not the number, which can be ahead of the clock. Replay dropped the numbers beyond the first 1,024 too.
- **Fix:** The numbers of up to 32,768 evicted makers are kept and checkpointed. None is forgotten while an older snapshot could be live.
- **Test:** `a_maker_that_is_pushed_out_of_the_cache_keeps_its_number_also_across_a_restart`.
- **Cost:** Under a flood of over 500 invented makers a second, a relay passes on no maker that is new to it.
- **Tried first:** One floor for all evicted numbers, on paper. An invented maker could raise it for ever.
