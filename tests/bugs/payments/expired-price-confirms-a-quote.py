"""A snapshot that expired long ago confirms a false price, if a fresh one takes over 100 ms to come.

The sender pays through `stuck`, and trusts `honest`, which is 150 ms away there and back. After a first payment KES falls
by 10%, and only `honest` follows. 15 s later a payment by slippage must be refused. The control has no delay.
"""

import time

from distance import slow_proxy
from frame import run
from operators import Feed, carries, link, need


def case(net, control):
    hub = net.hub("york", "USD:2", "KES:2")
    sender, receiver = net.node("sender", hub, "5000 USD"), net.node("receiver", hub, "50000 KES")
    stuck, honest = (net.node(name, hub, "1000 USD", "50000 KES") for name in ("stuck", "honest"))
    feeds = [Feed(maker, '{"KES": "0.00775"}') for maker in (stuck, honest)]
    for maker in (stuck, honest):
        hub.must("ledger", "deposit", maker.invite, "100000", "KES")
        maker.restart()
        terms = {"unit": "USD", "methods": ["USD@york", "KES@york"], "depth": "1000", "loss_budget": "1000"}
        maker.put("/v1/maker", terms | {"position_limits": {"USD": "5000", "KES": "500000"}})
    link(sender, stuck, "200 USD@york")
    link(stuck, receiver, "26000 KES@york")
    for one, other in ((sender, honest), (honest, sender)):
        address = slow_proxy(net, other.port, 0 if control else 0.075)
        key, lanes = other.key, {"USD@york": {"hold": "200", "cap": "100", "largest_packet": "20"}}
        one.put(f"/v1/peers/{other.name}", {"key": key, "address": address, "lanes": lanes})
    need("the far link", lambda: carries(sender, honest))
    sender.put("/v1/trusted-makers", {"makers": [honest.get("/v1/status")["id"]]})
    need("a first payment", lambda: sender.pay(receiver.address, "1").complete)
    time.sleep(1)

    feeds[1].prices = '{"KES": "0.006975"}'
    time.sleep(15)
    paid = sender.pay(receiver.address, "50", timeout_s=3)
    time.sleep(1)
    later = sender.pay(receiver.address, "50", timeout_s=3)
    return (
        not paid.complete,
        f"expected T99, since 50 USD are now worth 7168 KES; saw {paid} (a second later: {later.state} {later.why[:3]})",
    )


run(case)
