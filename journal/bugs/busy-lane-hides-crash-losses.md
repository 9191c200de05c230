# A neighbour hides what it takes at a relay's crashes behind its own traffic

- **Found by:** Independent testing of the fixes to the bound and to clocks.
- **Showed as:** With a bound of 20 it took 6 at each of three crashes, and its hold of 10 as well. Its lane showed no loss.
- **Cause:** `judge` cleared a doubt when `captured - owed` showed no loss, and what is fulfilled during a capture's round trip hides that much.
- **Fix:** The payee sends `Capturing` in order with its Fulfills, and the capture is held against `owed` as it stood then. [Why that way](../blame.md). Packets in flight no longer put a trial off.
- **Test:** The script, `blame::a_busy_next_lane_hides_no_loss`, and `a_busy_next_lane_gets_no_honest_peer_blamed` for the other side.
- **Cost:** One small frame for each capture, which the second release ignores and does not send. A trial that the hub alone does not settle takes 5 s longer.
