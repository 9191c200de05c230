"""A held deposit is lost with the hub's data. The next deposit gets its line's number, and with that its fate.

It is credited, but the hub's operator is told that it is held, and then that it was returned. With --control
nothing is lost.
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
    hub.must("ledger", "deposit", a.invite, "50", "USD", "--customer", "eve")
    need("the review", lambda: a.must("review", "list", "--json").json())
    save(hub, "latest")
    restore(hub, "latest" if CONTROL else "old")
    start_accepting_loss(hub)
    need("the node to rejoin", lambda: has_hub(a))

    def deposit() -> str:
        return hub.run("ledger", "deposit", a.invite, "50", "USD", "--customer", "main", "--key", "cash").last_line

    answers = [deposit()]
    need("the credit", lambda: a.balance() == 150)
    a.must("review", "return", a.must("review", "list", "--json").json()[0]["id"], "--account", "eve")
    time.sleep(2)
    answers.append(deposit())
    is_right = not any(word in answer for answer in answers for word in ("holds", "return", "sent"))
    return is_right, "to be told twice that main was credited", f"{answers}, and main has {a.balance()}"


run(case)
