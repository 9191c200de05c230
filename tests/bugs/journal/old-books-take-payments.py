"""A node that went back with its mirrors while its hub is down confirms a payment on its old books, which it then halts on.

With --control only the node's process restarts, so its books are the latest and it must take the payment.
"""

import shutil
import time
from contextlib import suppress

from journal_rig import run
from operators import Network, SetupError, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    need("a first payment", lambda: a.pay(b.address, "10").complete)
    time.sleep(2)
    b.stop()
    b.stop_mirrors()
    shutil.copytree(b.folder, net.folder / "snapshot")
    b.start()
    need("a second payment", lambda: a.pay(b.address, "10").complete)
    time.sleep(2)
    net.main_hub.stop()
    b.stop()
    if not control:
        b.stop_mirrors()
        shutil.rmtree(b.folder)
        shutil.copytree(net.folder / "snapshot", b.folder)
    with suppress(SetupError):
        b.start()
    paid = a.pay(b.address, "10", 5)
    return paid.complete != control, f"expected a payment to be taken only on the latest books; seen: {paid}"


run(case)
