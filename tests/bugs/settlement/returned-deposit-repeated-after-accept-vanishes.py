"""A deposit is screened out and goes back. The hub loses both lines, and after accept_loss the deposit is repeated.

The command says that the customer was credited, but the node keeps the money. With --control the hub loses nothing.
"""

import time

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
    order = ["ledger", "deposit", a.invite, "50", "USD", "--customer", "eve", "--key", "wire-1"]
    hub.must(*order)
    need("the review", lambda: a.must("review", "list", "--json").json())
    a.must("review", "return", a.must("review", "list", "--json").json()[0]["id"], "--account", "eve")
    need("the return", lambda: "was returned" in hub.run(*order).last_line)
    save(hub, "latest")
    restore(hub, "latest" if CONTROL else "old")
    start_accepting_loss(hub)
    need("the node to rejoin", lambda: has_hub(a))
    hub.run(*order)
    time.sleep(3)
    # Eve is screened, so a deposit that is booked anew is held first.
    for review in a.must("review", "list", "--json").json():
        a.must("review", "release", review["id"], "--account", "eve")
    answer, at_hub, eve = hub.run(*order), a.get("/v1/books")[0]["at_hub"], a.balance("eve")
    is_right = (at_hub, eve, answer.code) == ("100.00", 0, 3) or (at_hub, eve) == ("150.00", 50)
    seen = f"eve has {eve}, the node has {at_hub} at the hub, and exit {answer.code}: {answer.last_line[-60:]}"
    return is_right, "the 50 to be eve's or to go back", seen


run(case)
