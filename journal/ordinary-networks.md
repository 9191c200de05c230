# Proxies, firewalls, certificates and bare hosts

## The problem

Every test had run on loopback, with no proxy, and certificates made for the purpose. Five faults from other projects' public
troubles all showed at 0873548. Looking for the rest of each kind, with real nginx 1.22, found seven more.

| At 0873548 | Cause | Now |
|---|---|---|
| A BTP client behind a proxy was charged, and never got its Fulfill | A proxy ends its side in the ordinary way, which passed for the client's choice to leave | Only a Close with no code, or with 1000, is a choice |
| `pay --file` paid nothing, and a paid key read as unused | nginx decodes `%2F`, merges `//` and resolves `..` | The key may go in the query |
| Events never came | nginx's buffer | `X-Accel-Buffering: no` |
| A batch of 2,500 long lines got 494 outcomes, and hung | nginx sends no more of a request once the answer has begun | A request with a length is read first |
| `pay --timeout 120` ended in "unknown" after 60 s | nginx's read timeout | Several waits of 45 s |
| A 502 read as "expected value at line 1 column 1" | Every error was taken for JSON | The status is named, and a client moves to a standby |
| 3 of 1,930 packets to a Node.js connector were listed as unpaid | Idle connections were kept for 90 s, and the server closed them at 5 s | They are kept for 1 s |
| Wallets, connectors, webhooks and feeds answered 403 | No `User-Agent` | `tallow/VERSION` |
| Commands refused the node's own certificate | OpenSSL marks it as an authority; one from an authority does not name loopback | A listed certificate is trusted as it is |
| With no authorities installed, even `http` connectors got T01 | The client loaded them as it was built | They are loaded at the first handshake, and their absence is logged with the cure |
| A node with a host name was deaf to IPv6 | `init` wrote `0.0.0.0` | `[::]`, which is both versions on every host |
| Wallets behind NAT64 were "not public" (by reading, and tested only as text) | `64:ff9b::/96` was unknown | It is judged by the IPv4 address inside |

## Options

**Keys.** Taking the rest of the path as the key would need no change in clients, but `may//E1` would then find the payment `may/E1`,
and Apache refuses `%2F` outright. Encoding twice cannot be told from a key that has a `%`. A placeholder in the path with the key in
the query would make a node of 0873548 answer "no such payment", which is a wrong answer. It refuses the form that was chosen.
A path that a proxy has split now gets 400 and the cure, never 404.

**Idle connections.** Sending again after a break is not safe, since the connector may have taken the packet. Reading `Keep-Alive`
helps only with servers that send it. One second is under the shortest common default, Gunicorn's 2 s. It costs a handshake after each quiet second.

**Authorities.** Building Mozilla's list into the program would make `https` work on a bare host. It would also trust them for an
operator who had narrowed the system's list, and would age with the program.

**Batches.** Holding the request or the outcomes in memory would need a new limit. Payments that are open are already bounded, so
lines are submitted as they come, and only the answer waits.

## Wrong guesses

- The manual told proxies not to buffer batches. With nginx that is the setting that cuts them short.
- The first test of the batch put a slow relay behind nginx, and passed on the old program: the relay read everything at once.
- The first test of IPv6 passed on the old program too, because the node dialled its peer back.
