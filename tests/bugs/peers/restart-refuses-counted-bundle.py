"""A relay that restarts at once refuses a re-sent bundle that its next hop has counted, for want of room under rule 6, and loses it.

All are honest, with default limits. a has 220 in flight through b to d, and 100 to c. a, b and c crash, and a and b start again at once.
With --control nothing is in flight to c.
"""

import signal
import time
from decimal import Decimal

from operators import Network, link, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    a, b, c = net.line(3)
    d = net.node("d", net.main_hub, "10000 USD")
    link(b, d, "1000 USD")
    need("routes", lambda: a.pay(d.address, "1").complete and a.pay(c.address, "1").complete)
    time.sleep(3)
    for node in (c, d):
        node.process.send_signal(signal.SIGSTOP)
    for node, amount in [(d, 220), (c, 100)][: 1 if CONTROL else 2]:
        order = {"key": node.name, "to": node.address, "amount": str(amount), "minimum": "90", "mode": "whole"}
        a.api("POST", "/v1/accounts/main/payments?wait_s=0", order | {"timeout_s": 60})
        need("the bundle to leave", lambda node=node: Decimal(b.lane(node)["flying_out"]["value"]) > 90, 3)
    time.sleep(0.1)
    for node in (b, a, c):
        node.stop()
    d.process.send_signal(signal.SIGCONT)
    for node in (b, a):
        node.start()
    time.sleep(28)
    payment = a.get("/v1/accounts/main/payments/d")
    lost = Decimal(d.lane(b)["counters"]["earned"]) - Decimal(b.lane(d)["counters"]["owed"])
    return (
        lost == 0,
        "a restart within a second loses nothing",
        f"b lost {lost} to d; the payment is {payment['state']}; b shows a loss of {b.lane(a)['loss']} on a's lane",
    )


run(case)
