"""A hub loses the last top-ups of a lane that was then closed. After accept_loss the payer never makes them again.

It has the money, and its books say that it owes it. With --control the lane stays open.
"""

from decimal import Decimal

from operators import Network, link, need, within
from restores import has_hub, restore, save, start_accepting_loss
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "10000 USD"), net.node("b", hub, "10000 USD")
    link(a, b, "1000 USD")
    save(hub, "old")
    hub.start()
    need("the hub", lambda: has_hub(a, b))
    need("payments", lambda: all(a.pay(b.address, "100", 20).complete for _ in range(30)))
    if not CONTROL:
        a.must("peer", "close", "b", "USD@york")
        b.must("peer", "close", "a", "USD@york")
    restore(hub, "old")
    need("the nodes to miss their hub", lambda: not has_hub(a) and not has_hub(b))
    start_accepting_loss(hub)
    need("the nodes to rejoin", lambda: has_hub(a, b))

    def debts() -> list[Decimal]:
        payer, payee = a.get("/v1/books")[0], b.get("/v1/books")[0]
        return [Decimal(payer["owed_to_peers"]), Decimal(payee["unbacked"] or 0)]

    is_settled = within(30, lambda: debts() == [0, 0])
    seen = "a owes {}, and b lacks {}".format(*debts())
    return is_settled, "the lost top-ups to be made again within 30 s", seen


run(case)
