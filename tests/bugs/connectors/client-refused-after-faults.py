"""Every packet of an ILP client goes by a lane that its last node refuses, though another route has room.

a reaches c by `cheap`, which charges nothing, or by `other`, with a fee of 1%. c is cut off from the hub, and `cheap` spends its
hold there. So `cheap` sees its top-up and passes packets on, and c refuses them. With --control c is not cut off.
"""

import time
from decimal import Decimal

from journal_rig import Proxy
from operators import HOST, Network, link, need
from wire import CONTROL, Client, fulfill, plain, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a, cheap, other, c = (net.node(name, hub, "10000 USD") for name in ("a", "cheap", "other", "c"))
    line = Proxy(net, hub.port)
    c.replace_address(f"{HOST}:{hub.port}", f"{HOST}:{line.port}")
    c.restart()
    cheap.put("/v1/fee", {"fee_ppm": 0})
    other.put("/v1/fee", {"fee_ppm": 10000})
    for one, peer in ((a, cheap), (cheap, c), (a, other), (other, c)):
        link(one, peer, "1000 USD")
    shop, sender = Client(c, "shop", lambda prepare: fulfill(prepare.data)), Client(a, "sender", balance="5000")
    need("a packet", lambda: sender.send(plain(shop.address, "1")) == "Fulfill")
    need("the other route's hold", lambda: Decimal(c.lane(other)["receivable"]) >= 500)
    if not CONTROL:
        line.is_cut = True
        while (left := Decimal(c.lane(cheap)["receivable"])) >= 1:
            need("cheap to spend its hold", lambda: cheap.pay(c.address, f"{min(left / 2, 100):.2f}").complete, 0)
        need("the top-up", lambda: Decimal(cheap.lane(c)["sendable"]) > 100)
    heard = []
    for _ in range(40):
        heard.append(sender.send(plain(shop.address, "5")).split()[0])
        time.sleep(0.25)
    seen = f"{heard.count('Fulfill')} of 40 fulfilled, and {heard.count('T04')} T04"
    return heard.count("Fulfill") >= 20, "most packets to take the route that has room", seen


run(case)
