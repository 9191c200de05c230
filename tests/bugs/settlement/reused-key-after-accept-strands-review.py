"""A held deposit is lost with the hub's data. After accept_loss its key is used for another amount, which takes its id.

The first review can then be neither released nor returned. With --control the second deposit has a key of its own.
"""

from operators import Network, need
from restores import has_hub, restore, save, start_accepting_loss
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "100 USD")
    a.open_account("eve", "USD")
    a.must("account", "screen", "eve")
    save(hub, "old")
    hub.start()
    hub.must("ledger", "deposit", a.invite, "50", "USD", "--customer", "eve", "--key", "17")
    restore(hub, "old")
    start_accepting_loss(hub)
    need("the node to rejoin", lambda: has_hub(a))
    hub.must("ledger", "deposit", a.invite, "50", "USD")
    hub.must("ledger", "deposit", a.invite, "70", "USD", "--customer", "eve", "--key", "18" if CONTROL else "17")
    need("two reviews", lambda: len(a.must("review", "list", "--json").json()) == 2)
    for _ in range(2):
        for review in a.must("review", "list", "--json").json():
            a.run("review", "release", review["id"], "--account", "eve")
        a.restart()
    seen = f"{a.balance('eve')}, and {a.balance('eve', field='held')} still held"
    return a.balance("eve") == 120, "120 once both are released", seen


run(case)
