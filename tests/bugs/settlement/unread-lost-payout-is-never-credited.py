"""A payout is paid while its payee is down. The hub loses it and accepts that, and the logged sum is made good.

The payer's customer has paid and the payee's has nothing. With --control the payee reads it before the loss.
"""

import time

from operators import Network, need, within
from restores import has_hub, restore, save, start_accepting_loss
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
    need("the payer's sum", lambda: "399.00 USD@york more" in a.log.read_text())
    hub.must("ledger", "withdraw", a.invite, "399", "USD")
    again = a.run(*order)
    is_right = within(5, lambda: a.balance() + b.balance() == 2001)
    seen = f"{a.balance()} and {b.balance()}, and the payout's repeat exits {again.code}"
    return is_right, "customers' balances of 2001 in all", seen


run(case)
