# After a crash and a restart of the next relay, a neighbour took a ceiling twice

- **Found by:** Reading the fix of `question-outlives-its-relay`, of which it is what was left.
- **Showed as:** A neighbour with a bound of 20 took 25.
- **Cause:** A ceiling does not say which bundles were under it. The neighbour took those at the crash, and had as much again passed on as questions in their name, by a next hop that had restarted too.
- **Fix:** A repeat with no room asks with a deadline that has passed but is not zero, which no relay of any release passes on. If the next hop answers R00, as one that has restarted does, the repeat waits for room,
  and the lane's hold gives way for the ceilings at once. So nothing goes beyond the next hop outside rule 6.
- **Test:** The script, and `a_repeat_with_no_room_goes_no_further_than_the_next_hop` in `blame`. `two_relays_that_crash_together_with_a_full_lane_lose_nothing` shows that honest relays still recover.
- **Cost:** If two relays in a row crash, and the first gets no room before a repeat expires, the second loses what its next hop had counted, within its bound.
  That takes a full lane whose other bundles stay out, and a sender that cannot release: it has restarted too, or the hub is down.
- **Turned down:** Listing every bundle is exact, and costs each hop a second commit.
