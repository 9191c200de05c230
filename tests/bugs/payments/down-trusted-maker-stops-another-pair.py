"""A payer trusts makers of USD/EUR and EUR/KES. Two others, behind two peers, agree on the price of USD/KES.

While the trusted maker of EUR/KES is down, no payment from USD to KES goes, though it does not deal in that pair.
Release 4724764 pays. With --control it stays up.
"""

import time

from operators import Feed, Hub, Network, Node, link, need, within
from wire import CONTROL, run


def open_maker(net: Network, hub: Hub, name: str, one: str, other: str) -> Node:
    maker = net.maker(name, hub, f"10000 {one}", f"10000 {other}")
    Feed(maker, f'{{"{one}": "1", "{other}": "1"}}')
    maker.restart()
    terms = {"unit": one, "methods": [f"{one}@york", f"{other}@york"], "depth": "1000000", "loss_budget": "100000"}
    maker.put("/v1/maker", terms | {"position_limits": {one: "10000", other: "10000"}})
    return maker


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2", "KES:2")
    payer, payee = net.node("payer", hub, "10000 USD"), net.node("payee", hub, "10000 KES")
    first, second = open_maker(net, hub, "first", "USD", "EUR"), open_maker(net, hub, "second", "EUR", "KES")
    payer.put("/v1/trusted-makers", {"makers": [maker.get("/v1/status")["id"] for maker in (first, second)]})
    link(payer, first, "1000 USD@york")
    link(first, second, "1000 EUR@york")
    for name in ("third", "fourth"):
        maker = open_maker(net, hub, name, "USD", "KES")
        link(payer, maker, "1000 USD@york")
        link(maker, payee, "1000 KES@york")
    need("a payment", lambda: payer.pay(payee.address, "10").complete)
    if not CONTROL:
        second.stop()
    time.sleep(12)
    paid = []

    def pays() -> bool:
        paid.append(payer.pay(payee.address, "10"))
        return paid[-1].complete

    return within(25, pays), "a payment to complete within 25 s", str(paid[-1])


run(case)
