# What a clock may decide

A clock that is wrong, steps or stands still may cost time, and must not pay anyone twice.

- **No wall time says that money may be sent again.** Lifetimes are on the monotonic clock, which counts a suspend.
- **A start knows nothing of how long the node was down.** It takes a packet to be too old to send again, and too young to give up. So it asks, and waits a whole life.
- **A node does not rely on its peer's clock having run.** A repeat cannot outlive its first copy by more than the time for which its sender was still heard.

## What is left

- A packet leaves the mesh with an expiry by the last node's wall clock, as ILP demands. If that is ahead of the connector's, the packet lives longer than its sender thinks.
- A hypervisor can stop every clock of a relay. A bundle that waited in its socket then looks new, and is stopped only because the relay's reading of the next hop's clock is as old.
