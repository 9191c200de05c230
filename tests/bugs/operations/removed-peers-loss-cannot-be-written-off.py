"""Relay b is paused for 17 s with a payment in flight, and loses it to c. Once c is removed, the loss cannot be written off.

With --control the write-off comes before the removal.
"""

import signal
import time
from decimal import Decimal

from frame import run
from operators import Network, await_departure, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b, c = net.line(3, hold="2000 USD")
    c.process.send_signal(signal.SIGSTOP)
    a.api("POST", "/v1/accounts/main/payments?wait_s=0", {"key": "k", "to": c.address, "amount": "450"})
    await_departure([a, b, c])
    for node, how, seconds in ((b, signal.SIGSTOP, 0), (c, signal.SIGCONT, 17), (b, signal.SIGCONT, 0)):
        node.process.send_signal(how)
        time.sleep(seconds)
    need("the loss to show", lambda: Decimal(b.lane(c)["loss"]) > 200, 30)
    if not control:
        b.must("peer", "remove", "c")
        time.sleep(2)
    done = b.run("peer", "write-off", "c", "200", "USD")
    return done.code == 0, f"expected the write-off to be made; exit {done.code}: {done.last_line}"


run(case)
