"""A hub runs on a snapshot through two starts, gets its latest data back, and accepts the loss of the snapshot's work.

A node that dealt only with the snapshot must credit the deposits that the latest data has for it, and pay its payouts
again. With --control the snapshot is started once.
"""

from operators import Network, need, within
from restores import has_hub, is_paid, restore, save, start_accepting_loss
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "1000 USD"), net.node("b", hub, "1000 USD")
    a.stop()
    b.stop()
    save(hub, "old")
    hub.start()
    hub.must("vouch")  # Or it would wait for the nodes.
    for amount in ("50", "200"):
        hub.must("ledger", "deposit", a.invite, amount, "USD", "--customer", "main")
    save(hub, "latest")
    restore(hub, "old")
    hub.start()
    a.start()
    b.start()
    need("payouts on the snapshot", lambda: all(is_paid(a, b, key, 20) for key in "xy") and b.balance() == 1020, 30)
    if not CONTROL:
        save(hub, "between")
        hub.start()
    hub.deposit(a, "1 USD")
    restore(hub, "latest")
    start_accepting_loss(hub)

    def money() -> list[str]:
        return [f"{node.balance()} and {node.get('/v1/books')[0]['at_hub']}" for node in (a, b)]

    wanted = ["1231.00 and 1230.00", "1020.00 and 1020.00"]
    is_right = within(15, lambda: has_hub(a, b) and money() == wanted)
    return is_right, f"{wanted} for the customers and at the hub", str(money())


run(case)
