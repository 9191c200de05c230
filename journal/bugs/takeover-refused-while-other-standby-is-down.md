# While one standby is down, another does not take over from a primary that lost a mirror first

**How it ended:** Fixed by [one quorum rule](../voters.md), which has no write-offs.

- **Found by:** Independent testing of recent fixes.
- **Shows as:** A node has two mirrors and two standbys, one of them down. The primary loses its link to one mirror, and half a second later its machine. The other standby waits for it, though both mirrors ran throughout. Nothing is lost.
- **Cause:** The primary [writes off a lost mirror while any standby is away](replaced-standby-stops-commits.md), and no takeover counts that mirror as a witness.
- **Why it stayed:** [No rule gives both](../copies.md#what-no-rule-can-do) this takeover and commits through a restart of the other mirror. The primary must choose before it knows which will come, and the other choice stops a primary that runs.
- **Not built:** Writing off only when a commit needs it. That is after the other mirror's restart, which may have made it forget a takeover, so it is too late.
  Waiting some seconds first. A primary that dies later is still not replaced, and [a restart within the wait stops commits](early-mirror-restart-stops-commits.md).
- **Way round:** Start the last primary's config and key on any machine that reaches both mirrors, with an empty disk if need be. With three mirrors, all three will do.
- **Test:** `journal/takeover-refused-while-other-standby-is-down`.
