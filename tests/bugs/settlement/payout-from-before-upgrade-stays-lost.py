"""A node makes a payout under the last release, and is upgraded. The hub then loses it, before the payee has read it.

With --control the payer runs this release from the start.
"""

import signal
from decimal import Decimal

from operators import Network, need, within
from restores import has_hub, is_paid, listed, node_of_last_release, restore, save, start_accepting_loss
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    payee, payer = net.node("payee", hub, "100 USD"), node_of_last_release(hub, "payer", "100 USD", CONTROL)
    need("a payout that the hub keeps", lambda: is_paid(payer, payee, "tip", 20))
    save(hub, "old")
    hub.start()
    need("the hub", lambda: has_hub(payer, payee))
    payee.stop(signal.SIGTERM)
    need("the payout", lambda: is_paid(payer, payee, "rent", 20))
    payer.stop(signal.SIGTERM)
    payer.start()
    restore(hub, "old")
    start_accepting_loss(hub)
    payee.start()
    need("the nodes to rejoin", lambda: has_hub(payer, payee))

    def money() -> list[Decimal]:
        return [payer.balance(), payee.balance(), listed(payer), listed(payee)]

    held = within(10, lambda: money() == [80, 120, 0, 0])
    return held, "80 and 120 after two payouts of 10, and nothing to make good", ", ".join(map(str, money()))


run(case)
