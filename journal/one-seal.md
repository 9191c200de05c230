# One seal for what shares a route and a fate

## The problem

A remittance of the lab has 21 parts on average. They travel as [one bundle](bundles.md), and are taken or refused together. Yet each was encrypted, hashed at every hop, and kept in a Fulfill.
By count, one seal cuts a payment's bytes on links from 8,400 to 1,250, those in journals from 3,700 to 1,500, and its hashes and ciphers from 50 µs to 10. A throwaway patch saved 8.6 to 11.6% of the CPU with fixed pacing, and 3.5 to 5.8% with free pacing.

## The design

The plan sizes a bundle as before, and the sender then seals one part. A streamed payment keeps its packets, since each has a minimum of its own.

| How a lane's largest packet applies | |
|---|---|
| **The bundle says that it has one seal, and may be 256 times as large** | Chosen. A peer could always send that much to be fulfilled at once |
| The frame carries the number of packets | A number that nobody can check, and that would use up `count` for memory that is not used |
| By the destination alone | A streamed packet and a client's would escape the limit too |

Release 0873548 would refuse such a part, so the sender looks at the announcements of the route. A node that announces one thing and greets with another gets an ordinary packet, and its F08 sends the payment back to parts.
At first the sender did not look at its own link for that, and was refused there until its timeout. A random scenario found it.

**These parts are no longer packets.** Nodes count the bundle as one, and a report gives both figures. An order that names no `packet`, and fits the route's largest, had one part already and gains nothing.
Sealing later parts on the HTTP thread is gone, since few bundles have any.

On real processes it [saved 0 to 3% of the CPU](notices.md#what-each-step-gains).
