# After a crash and a restart of the next relay, a neighbour takes a ceiling twice

**Still open.**

- **Found by:** Reading the fix of `question-outlives-its-relay`, of which it is what is left.
- **Shows as:** A neighbour with a bound of 20 takes 25. The excess is at most half of `cap_in`, and is blamed on it.
- **Cause:** A ceiling does not say which bundles were under it. The neighbour takes those at the crash, and has as much again passed on as questions in their name, by a next hop that has restarted too.
- **Turned down:** Asking such a question with a deadline that has passed but is not zero, which no relay passes on. That keeps the bound, but honest relays that crash together under load would lose what their next hops had counted.
  Listing every bundle is exact, and costs each hop a second commit.
- **Next:** Let such a repeat wait for room while it has time, and ask in that way only at the end.
- **Test:** `peers/question-doubles-a-crashs-ceiling`, which is expected to fail.
