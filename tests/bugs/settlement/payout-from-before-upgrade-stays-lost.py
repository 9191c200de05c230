"""A node makes a payout under the last release, and is upgraded. The hub then loses it, before the payee has read it.

With --control the payer runs this release from the start.
"""

import os
import signal
from pathlib import Path

from operators import Network, need, within
from restores import has_hub, is_paid, restore, save, start_accepting_loss
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    payee, newest = net.node("payee", hub, "100 USD"), net.binary
    if not CONTROL:
        net.binary = Path(os.environ["TALLOW_OLD_BIN"]).resolve()
    payer = net.node("payer", hub, "100 USD")
    net.binary = newest
    save(hub, "old")
    hub.start()
    payee.stop(signal.SIGTERM)
    need("the payout", lambda: is_paid(payer, payee, "rent", 20))
    payer.stop(signal.SIGTERM)
    payer.start()
    restore(hub, "old")
    start_accepting_loss(hub)
    payee.start()
    need("the nodes to rejoin", lambda: has_hub(payer, payee))
    held = within(10, lambda: payee.balance() == 110)
    return held, "90 and 110 after a payout of 10", f"{payer.balance()} and {payee.balance()}"


run(case)
