"""While the hub is down, one next hop that dies with a peer's cap in flight shuts all of that peer's other routes.

All nodes are honest, with default limits: a pays through b, to c and to d. With --control, c dies with nothing in flight.
"""

import signal
import time
from decimal import Decimal

from operators import Network, link, need, within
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
        need("the bundle to leave", lambda: Decimal(b.lane(c)["flying_out"]["value"]) > 400, 3)
    c.stop()
    need("the bundle to expire", lambda: not Decimal(a.lane(b)["flying_out"]["value"]))
    within(5, lambda: False)
    results = [a.pay(d.address, "1", 8), a.pay(d.address, "100", 8, mode="whole")]
    return (
        all(result.complete for result in results),
        "payments to d complete, since the holds have credit",
        f"{'; '.join(map(str, results))}; a can send {a.lane(b)['sendable']} to b, and b {b.lane(d)['sendable']} to d; {b.lane(a).get('charges')}",
    )


run(case)
