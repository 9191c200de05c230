# One connection for each key

**Problem.** Both ends of a link dial, because either may be the one that restarted or that is behind a firewall. The
logic wants exactly one connection to a key. Dropping the wrong one costs a round of re-sending, and keeping a stale one
leaves the link dead until TCP gives up.

**Options.** Only the last was built. The others were ruled out by working through the orderings, not by measurement.

| Rule | What goes wrong |
|---|---|
| Only the lower key dials | The higher key cannot announce its own restart, so it waits out the other's back-off. If the lower key has no route to it, the link never comes up |
| The newest connection wins | When dials cross, the two ends can disagree on which is newest, and each closes the one that the other kept |
| The connection that the lower key dialled wins | A higher key that restarts is refused while the lower key still holds the stale connection |
| A greeting with a run id and a serial; the lower key wins only when greetings cross | Costs one more trip before the dialler may send |

**Result.** `two_ends_that_dial_at_once_settle_on_one_connection` runs 200 seeded interleavings on loopback, and each end
sees exactly one connection come up in all of them.

**Other choices.**

- The loop uses mio directly, not tokio. A round wants "read everything, step, write each link once", which is what one
  `epoll_wait` gives. Sockets are registered once, edge-triggered, and a short read counts as an empty socket, so a link
  that is active in a round costs one `read` and one `writev`.
- `TCP_USER_TIMEOUT` is 5 s. Without it TCP doubles its retransmission timer through a partition, and a healed path can
  stay unused for about as long again as it was cut. A fresh dial finds it within the 2 s connect timeout and 1 s pause.

**Costs.** `cargo run --release -p tallow-net --example costs`, three runs on a shared 32-core machine that was busy with
other work (load average 24). Each figure covers both ends, on loopback.

| | Three runs |
|---|---|
| Connect, handshake and greeting | 614, 546, 455 µs |
| One link's round with 1 frame of 400 bytes | 18.9, 12.7, 9.5 µs |
| The same with 10 frames | 26.5, 22.2, 21.1 µs |
| The same with 100 frames | 95, 82, 83 µs |

A round's first frame costs over ten times what each further one does, which is the case for stretching rounds. If the
listener bears half of a handshake, the budget of 500 a second from one address holds a storm to about an eighth of a core.

**A wrong guess.** The listener's event token, 1, was assumed never to match a connection's slot, because real keys carry
a version in their high bits. The slot map rounds a version of 0 up to 1, so the token matched the first slot. An accept
while that slot was still connecting left a deadline that nothing removed, and the loop spun. Drills found it; the unit
tests had not, since a loopback connect finishes at once. `a_dial_that_nobody_answers_times_out_while_callers_are_accepted`
hangs on the old code.
