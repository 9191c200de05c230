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

**What is left.** Before a handshake, a member cannot be told from a stranger at the same address. A flood of more than 500 new
connections a second from a member's own address makes that member's dials take several tries.
