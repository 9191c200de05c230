# What a clock may decide

A clock that is wrong, steps or stands still may cost time, and must not pay anyone twice.

- **No wall time says that money may be sent again.** Lifetimes are on the monotonic clock, which counts a suspend.
- **A start knows nothing of how long the node was down.** It takes a packet to be too old to send again, and too young to give up. So it asks, and waits a whole life.
- **A node does not rely on its peer's clock having run.** A repeat cannot outlive its first copy by more than the time for which its sender was still heard.

## What is left

- A packet leaves the mesh with an expiry by the last node's wall clock, as ILP demands. If that is ahead of the connector's, the packet lives longer than its sender thinks.
- A hypervisor can stop every clock of a relay. A bundle that waited in its socket then looks new, and is stopped only because the relay's reading of the next hop's clock is as old.
- A payment's timeout crosses a restart on the time since boot. It crosses a reboot, or a move to another machine, on the wall clock, so a clock that is ahead ends it early, and one that is behind gives it up to one timeout more. The result is true either way.
  No rule at the node mends both: ten minutes down with a right clock, and a second down with one ten minutes ahead, leave the same journal and the same clocks. To start each timeout anew
  would pay, after a day's outage, what its payer had long given up.
- The same holds for a packet that a client had at a restart. With the clock ahead it ends early with R00, and is listed until it is reimbursed.
- The expiries of invoices, quotes and tokens are wall times that were told to others, and follow the clock. So does the week after an upgrade in which unrecorded packets are reimbursed.

## Closing empty payments by date

Once its allowance for dust is spent, a receiver closes an empty payment only 30 s after the payment's date. It then closes that date and all earlier ones in one record, so a flood cannot prevent a closing or fill the disk. A wrong clock can give a new payment a closed date, so the receiver names a later one, at the cost of a round trip. While the closed date is ahead of the receiver's clock, it advances at half speed at most, so that the clock catches up.
