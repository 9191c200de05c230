# Strangers and open files

**Problem.** Anyone can make a key and greet a hub. 16,400 idle keys took every connection, 200 that streamed Pings made a deposit
take 5 s, and under a limit of 1,024 files, 1,100 idle sockets made the next open on the disk fail, which stops the process.
One queue held callers' handshakes and the process's own dials, so a flood evicted the dials too.

The options below were weighed by reasoning. Only the chosen ones were built.

| Who is a member | |
|---|---|
| The sockets keep a list of keys | A second copy of the hub's accounts, to be kept in step |
| Everyone is a stranger until the logic admits it | Every role and every wrapper of `Network` must remember the call, and one that forgets throttles its own peers |
| **The logic restricts whom it does not know** | Nodes and mirrors already close unknown keys. Only the hub and the wait for recovery need a call |

| Keeping files | |
|---|---|
| A fixed fraction for each listener | A hub has one listener and a node has three kinds, so the fractions waste files or overrun them |
| One counter for the process | Every socket, file and library must report to it |
| **Refuse a socket whose descriptor is among the highest** | The system hands out the lowest free one, so the top stays free, with no count at all |

Reading is rationed for all strangers together, not for each: keys cost nothing, so a budget for each key is no limit.

**A wrong guess.** Evicting silent handshakes before those that had spoken looked fairer. But every caller is silent when it is
accepted, so a set of callers that stall after their first message would have evicted each newcomer at once. The oldest goes first.

## Strangers at a member's own address

Idle keys were not the worst case. Strangers that dial again when they are evicted make a storm of handshakes, and on loopback they share
an address with the members. With 16,400 of those, six of six deposits gave up after 10 s, both before and after the changes above.

| Option | |
|---|---|
| A larger budget for the address | The hub spends its one thread on strangers' cryptography |
| Resumption tickets | They are lost when a member restarts, and a command never has one |
| **A pass in the hello, which the listener learns** | The member derives it from its secret, so it needs no state. It is in the clear, so each has a budget |

Seconds for `ledger deposit --customer`, six of each, on a busy machine. The new code was a debug build.

| Flood | First release | A share for strangers | And passes |
|---|---|---|---|
| 16,400 keys that dial again | All gave up | All gave up | 0.25 to 0.43 |
| 200 keys that stream Pings | 12 to 14, and two gave up | Not run | 0.40 to 0.51 |

**What is left.** A listener forgets the passes when it restarts. Until a member has connected once, a flood of more than 500 new
connections a second from its own address makes its dials take many tries.
