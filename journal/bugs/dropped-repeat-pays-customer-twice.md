# After a crash a payment's repeat was dropped, and its customer kept both sums

- **Found by:** Independent testing with a dishonest peer.
- **Showed as:** A customer that was its own outside receiver fulfilled 400 while its node was down, and denied it. If the next hop was away for 10 s after the start, or the customer filled its own share of the lane, it kept the 400 twice.
- **Cause:** The repeat had to find a live link and room like a new bundle, and was forgotten after 8 s without them. The next hop's Fulfill was never asked for.
- **Fix:** The repeat is in flight from the start, without asking for room, and [lasts until the next hop answers](customer-keeps-what-a-pause-lost.md).
- **Test:** `peers/dropped-repeat-pays-customer-twice`, also with `--crowd`, and `outside/doubt/questions.rs`.
- **Cost:** As for the pause.
- **First attempt:** To retry for as long as the lane is open. It passed the script, but a next hop keeps a Fulfill for only 20 s of a live connection, so a longer crowding would have won.
