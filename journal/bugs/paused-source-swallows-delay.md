# A relay gives up at its first deadline if a hop behind it is frozen

**Open.**

- **Found by:** Independent testing of [the wait for a source that is away](absent-source-swallows-delay.md).
- **Shows as:** On a line of four, the first relay or the sender is paused for 5.7 s while the receiver's commit takes 7 s. The last relay pays and is not paid, within its bound.
- **Cause:** A frozen hop keeps its connections. So the hops ahead are not stranded, and those behind hear no `Delayed`.
- **Tried, on paper only:** Stranding every flight whose `Delayed` has no answer. That could cover a frozen sender. Behind a frozen relay the sender has stopped waiting, so there is no time to give.
- **Left to try:** Silence must count as a `Delayed`, as a broken link does, and a relay's own pause as its start does. Every frozen hop would then hold its payments 5 s longer, and the witness would need the same rules.
- **Test:** `flights/paused-source-swallows-delay`, which is expected to fail.
