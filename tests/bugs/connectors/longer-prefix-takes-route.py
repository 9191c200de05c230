"""A connector takes the traffic of a prefix that leads elsewhere, by announcing a longer one.

The operator routes g.bank to `bank`. `other` may announce within `g`, as an upstream connector does, and announces
g.bank.bruno. With --control it announces g.bank itself, which the node ignores.
"""

import time

from operators import need
from wire import CONTROL, Client, Prepare, fulfill, octets, plain, route, run, sha256, varuint


def case(net):
    node = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    take = lambda prepare: fulfill(prepare.data if prepare.amount else bytes(32))
    bank, other = Client(node, "bank", take), Client(node, "other", take, interledger={"accept_routes": ["g"]})
    route("g.bank", bank)
    prefixes = ["g.other", "g.bank" if CONTROL else "g.bank.bruno"]
    data = bytes(range(16)) + b"".join(n.to_bytes(4) for n in (1, 0, 1, 45_000)) + octets(b"g.other") + varuint(2)
    data += b"".join(octets(prefix.encode()) + varuint(0) + bytes(32) + varuint(0) for prefix in prefixes) + varuint(0)
    update = lambda: other.send(Prepare(0, time.time() + 30, sha256(bytes(32)), "peer.route.update", data))
    need("the routes", lambda: update() and time.sleep(0.3) or "g.other" in node.get("/v1/settings")["routes"])
    Client(node, "sender", balance="50").send(plain("g.bank.bruno.1", "50"))
    return (
        bank.balance() == 50,
        "a packet under g.bank to go to bank",
        f"bank got {bank.balance()}, and other {other.balance()}",
    )


run(case)
