# A path that dropped full-sized packets wedged a link, and a relay lost money

- **Found by:** Running nodes on faulty paths.
- **Showed as:** Packets of over 1,420 bytes vanished one way. Single payments passed, but after one burst the link stayed down, and the relay lost 15 to 200 USD.
- **Cause:** The first full segment was never acknowledged. Each new connection passed its small handshake, and then sent its backlog in full segments again.
- **Fix:** The first call after a connection has ended asks for segments of 1,200 bytes, which binds both ways. If that call fails, as after a restart or a cut, the next is as usual.
- **Not chosen:** Small segments for every connection would cost much on paths with large packets. A probe before a link is up misses a path that changes later. `TCP_INFO` at one end cannot see a segment that is stuck at the other, or at a proxy. `tcp_mtu_probing` cures it, but is the host's setting.
- **Test:** `peers/black-hole-loses-fulfills`.
- **Cost:** A connection that broke for another cause, and came back at the first call, keeps small segments until it next ends. `status` does not name the path.
