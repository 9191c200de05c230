"""While the hub is down, one next hop that dies with a peer's cap in flight leaves that peer's other routes little room.

All nodes are honest, with default limits: a pays through b, to c and to d. What fits in the rest of the bound must go on, a larger payment
must complete or send nothing, and c's return must end that without the hub. With --control, c dies with nothing in flight.
"""

import signal
import time
from decimal import Decimal

from operators import Network, await_departure, link, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    a, b, c = net.line(3)
    d = net.node("d", net.main_hub, "10000 USD")
    link(b, d, "1000 USD")
    need("routes", lambda: a.pay(d.address, "1").complete and a.pay(c.address, "1").complete)
    time.sleep(3)
    net.main_hub.stop()
    c.process.send_signal(signal.SIGSTOP)
    if not CONTROL:
        order = {"key": "rent", "to": c.address, "amount": "420", "minimum": "400", "timeout_s": 2}
        a.api("POST", "/v1/accounts/main/payments?wait_s=0", order)
        await_departure([a, b, c], 3, above=400)
    c.stop()
    need("the bundle to expire", lambda: not Decimal(a.lane(b)["flying_out"]["value"]))
    time.sleep(5)
    small, large = a.pay(d.address, "1", 8), a.pay(d.address, "100", 8, mode="whole")
    is_refused = large.state == "failed" and not large.sent and large.why.startswith("T04")
    c.start()
    later = a.pay(d.address, "100", 8, mode="whole")
    return (
        small.complete and (large.complete or (is_refused and not CONTROL)) and later.complete,
        "1 to go, 100 to go or be refused for the bound's sake, and 100 to go once c is back",
        f"{small}; {large}; {later}; b charges a's lane with {b.lane(a)['charges']}",
    )


run(case)
