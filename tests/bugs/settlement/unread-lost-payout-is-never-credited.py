"""A payout is paid while its payee is down. The hub loses it and accepts that, and the logged sum is made good.

The payer's customer has paid and the payee's has nothing. With --control the payee reads it before the loss.
"""

import time
from decimal import Decimal

from operators import Network, need, within
from restores import has_hub, make_good, restore, save, start_accepting_loss
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "1000 USD"), net.node("b", hub, "1000 USD")
    save(hub, "old")
    hub.start()
    hub.deposit(a, "1 USD")
    if not CONTROL:
        b.stop()
    order = ["payout", b.key, "400", "USD", "--memo", "main", "--key", "rent"]
    a.must(*order)
    time.sleep(1)
    restore(hub, "old")
    start_accepting_loss(hub)
    if not CONTROL:
        b.start()
    need("the nodes to rejoin", lambda: has_hub(a, b))
    make_good(hub, a, b)
    again = a.run(*order)

    def at_hub() -> list[Decimal]:
        return [Decimal(node.get("/v1/books")[0]["at_hub"]) for node in (a, b)]

    is_right = within(5, lambda: [a.balance(), b.balance()] == at_hub() == [601, 1400])
    seen = f"{a.balance()} and {b.balance()}, at the hub {at_hub()}, and the payout's repeat exits {again.code}"
    return is_right, "601 and 1400, for the customers and at the hub", seen


run(case)
