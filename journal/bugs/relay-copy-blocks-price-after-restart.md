# After a restart a node got no price while its relay's copy lasted

- **Found by:** Independent testing of cases that the journal admitted.
- **Showed as:** 23 s without swaps, with `valid_ms` 30,000.
- **Cause:** The relay answered every ask with a copy that the node refused as too old.
- **Fix:** Such an ask is put again, to the maker itself.
- **Test:** `a_relays_copy_from_before_a_restart_does_not_stand_in_for_the_maker`.
- **Cost:** One more ask.
