# A next hop that could not commit had a neighbour cleared of the loss that it had arranged

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** A neighbour with a bound of 20 took 10 at each pause of the next hop's mirrors, and was blamed for nothing.
- **Cause:** A trial took 5 s of silence to mean that the next hop had nothing to capture. One that cannot commit answers Pings, while its gate holds the Fulfill and the `Capturing`.
- **Fix:** When a trial is due the relay sends an `Inquiry`, and gives no verdict until the next hop's `Told` has come through its gate. A node sends a `Capturing` on each connection even if it has earned nothing, which shows that it will answer.
- **Test:** The script, and `a_next_hop_that_cannot_commit_hides_no_loss` in `blame`, with late Fulfills and with crashes.
- **Cost:** Two new frames, which the second release ignores. It is not asked, so it can still hide a loss as the bound's assumptions say. A trial takes a round trip longer. A next hop that never answers keeps its doubts open, as it can by staying away.
- **Turned down:** Keeping a bundle in doubt until it is answered. A crash's ceilings name no bundle.
