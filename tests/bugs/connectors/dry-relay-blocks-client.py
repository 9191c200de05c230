"""A relay that has no money left keeps every packet of an ILP client, and refuses it, though another route has room.

a reaches c by `dry`, which charges nothing, or by `other`, with a fee of 1%. With the hub down, `dry` spends its hold at c.
The client then sends a packet of 5 USD every quarter second. With --control the hub stays up, and `dry` has credit.
"""

import time
from decimal import Decimal

from operators import link, need
from wire import CONTROL, Client, fulfill, plain, run


def case(net):
    hub = net.hub("york", "USD:2")
    a, other, c = (net.node(name, hub, "10000 USD") for name in ("a", "other", "c"))
    dry = net.node("dry", hub, "10000 USD")
    dry.put("/v1/fee", {"fee_ppm": 0})
    other.put("/v1/fee", {"fee_ppm": 10000})
    for one, peer in ((a, dry), (dry, c), (a, other), (other, c)):
        link(one, peer, "1000 USD")
    shop, sender = Client(c, "shop", lambda prepare: fulfill(prepare.data)), Client(a, "sender", balance="5000")
    need("a packet", lambda: sender.send(plain(shop.address, "1")) == "Fulfill")
    if not CONTROL:
        hub.stop()  # So the cheap relay's lane to c is not topped up.
        while (left := Decimal(dry.lane(c)["sendable"])) >= 1:
            need("dry to spend its hold", lambda: dry.pay(c.address, f"{min(left / 2, 100):.2f}").complete, 0)
    heard = []
    for _ in range(120):
        heard.append(sender.send(plain(shop.address, "5")))
        time.sleep(0.25)
    native = a.pay(c.address, "5", minimum="4")
    need("the other route to have room", lambda: Decimal(other.lane(c)["sendable"]) > 100, 0)
    late = [code.split()[0] for code in heard[60:]]
    seen = (
        f"{late.count('Fulfill')} of the last 60 fulfilled, and {late.count('T04')} T04; the API's payment is {native}"
    )
    return late.count("Fulfill") >= 30, "most packets to take the route that has room", seen


run(case)
