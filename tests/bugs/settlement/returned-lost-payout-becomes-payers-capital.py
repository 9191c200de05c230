"""A payout is held for review at its payee. The hub loses it, accepts that, and it is made good. The payee returns it.

It should go back to the paying customer, but becomes the paying node's own. With --control the hub loses nothing.
"""

from operators import Network, need, within
from restores import has_hub, make_good, restore, save, start_accepting_loss
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "1000 USD"), net.node("b", hub, "1000 USD")
    b.open_account("eve", "USD")
    b.must("account", "screen", "eve")
    save(hub, "old")
    hub.start()
    a.must("payout", b.key, "400", "USD", "--memo", "eve", "--key", "rent")
    need("the review", lambda: b.must("review", "list", "--json").json())
    save(hub, "latest")
    restore(hub, "latest" if CONTROL else "old")
    start_accepting_loss(hub)
    need("the nodes to rejoin", lambda: has_hub(a, b))
    make_good(hub, a, b)
    b.must("review", "return", b.must("review", "list", "--json").json()[0]["id"], "--account", "eve")
    need("the money to be back", lambda: a.get("/v1/books")[0]["at_hub"] == "1000.00")
    is_right = within(5, lambda: a.balance() == 1000)
    last, equity = a.get("/v1/accounts/main/history")["entries"][0], a.get("/v1/books")[0]["equity"]
    return is_right, "the customer to have 1000 again", f"{a.balance()}, {last['payout']['state']}, equity {equity}"


run(case)
