"""A restart that loses nothing blames an honest peer for an old loss on the next lane, which none of its packets caused.

Relay b loses 100 on its lane to c by a payment of d, during a pause. Later it relays for a, and is
killed when all is quiet. With --control the first payment is not lost.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from frame import run
from operators import link, need


def case(net, control):
    a, b, c = net.line(3)
    d = net.node("d", net.main_hub, "10000 USD")
    link(d, b, "1000 USD")
    need("a payment", lambda: d.pay(c.address, "1").complete)
    with ThreadPoolExecutor() as pool:
        if not control:
            c.process.send_signal(signal.SIGSTOP)
        paid = pool.submit(d.pay, c.address, "100", 20)
        need("the payment to leave b", lambda: control or Decimal(b.lane(c)["flying_out"]["value"]), 2)
        time.sleep(0.1)
        b.process.send_signal(signal.SIGSTOP)
        c.process.send_signal(signal.SIGCONT)
        time.sleep(11)
        b.process.send_signal(signal.SIGCONT)
        need("the payment", lambda: paid.result().complete)
    need("the old loss", lambda: Decimal(b.lane(c)["loss"]) == (0 if control else Decimal("99.99")))
    time.sleep(20)

    need("a relayed payment", lambda: a.pay(c.address, "150").complete)
    time.sleep(3)
    b.restart()
    time.sleep(32)
    lane = b.lane(a)
    if Decimal(lane["counters"]["earned"]) != Decimal(a.lane(b)["counters"]["owed"]):
        raise RuntimeError("the restart has lost something")
    return Decimal(lane["loss"]) == 0, (
        f"expected no loss on a's lane; saw {lane['loss']}, with {lane['sendable']} of 1000 funded, "
        f"while c's lane has {b.lane(c)['loss']}"
    )


run(case)
