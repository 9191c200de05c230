"""A maker that is long 900 USD withdraws 900 twice, and the hub fails the first. 900 have left, but it is long 900 again.

With --control the hub fails the second, which leaves the same money everywhere.
"""

import time
from decimal import Decimal

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    way = net.corridor("5000 USD", "500000 KES", '{"KES": "0.01"}', position_limits={"USD": "1000", "KES": "5000000"})
    need("the first swap", lambda: way.pay("900").complete)

    def withdraw(key: str) -> str:
        return str(way.maker.api("POST", "/v1/capital/USD@york/withdrawals", {"key": key, "amount": "900"}))

    for key in "12":
        need("the withdrawal", lambda: "'paid'" in withdraw(key))
        time.sleep(2)
    failed = "2" if control else "1"
    net.hubs[0].must("ledger", "fail", failed, "--reason", "closed")
    need("its return", lambda: "'returned'" in withdraw(failed))
    time.sleep(3)
    positions = way.maker.get("/v1/prices")["risk"]["positions"]
    shown, second = next(Decimal(it["long"]) for it in positions if it["asset"] == "USD"), way.pay("900", 10)
    return shown == 0 and second.complete, f"expected no position and a second swap; saw {shown} and {second}"


run(case)
