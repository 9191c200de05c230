# After `accept_loss`, the mesh went on routing by the announcement of the lost books

- **Found by:** Independent testing of restores.
- **Showed as:** A relay froze a lane and was put back to before that. It showed the lane as open, and no other node could pay over it, through any restart.
- **Cause:** An unchanged profile is announced under its journalled sequence, which was lower than that of the lost books.
- **Fix:** An accepting start takes a new sequence, from the clock.
- **Test:** `journal/restored-node-keeps-lost-announcement`.
- **Cost:** One announcement. A clock that is behind the lost announcement still loses to it.
