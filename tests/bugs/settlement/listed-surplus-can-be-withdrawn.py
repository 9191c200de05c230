"""A hub loses a customer's withdrawal of 300. The node lists the 300 as to be taken back, and also shows it as its own
free equity. Its operator, who has no capital, may withdraw it. Once the list is made good, customers are unbacked.

With --control the hub loses nothing.
"""

import time
from decimal import Decimal

from frame import run
from operators import Network, need
from restores import (
    has_hub,
    listed,
    make_good,
    node_that_repeats_no_withdrawal,
    restore,
    save,
    start_accepting_loss,
    upgrade,
    withdraw_cash,
)


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = node_that_repeats_no_withdrawal(hub, "a", "1000 USD")
    save(hub, "york")
    hub.start()
    withdraw_cash(a, "300")
    time.sleep(1)
    upgrade(a)
    if not control:
        restore(hub, "york")
        start_accepting_loss(hub)
        need("the list", lambda: has_hub(a) and listed(a) == -300)
    time.sleep(2)
    equity = a.get("/v1/books")[0]["equity"]
    said = a.run("withdraw", "300", "USD", "--key", "dividend").last_line
    make_good(hub, a)
    time.sleep(3)
    unbacked = Decimal(a.get("/v1/books")[0]["unbacked"])
    return unbacked == 0, f"expected customers to stay backed; saw equity {equity}, {said!r}, and {unbacked} unbacked"


run(case)
