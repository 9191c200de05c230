"""A maker has withdrawn its dollars. It records a purchase of 800 EUR in place of 80, records the right one, and undoes
the slip by its opposite. In the control it undoes the slip before it records the right one.
"""

import time

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    corridor = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    maker = corridor.maker
    for _ in range(8):
        need("a swap", lambda: corridor.pay("100", 20).complete, 0)
    maker.must("withdraw", "800", "USD", "--key", "rebalance-1")
    time.sleep(2)
    slip, right, undo = ("buy", "800", "slip"), ("buy", "80", "right"), ("sell", "800", "undo")
    for side, amount, key in (slip, undo, right) if control else (slip, right, undo):
        maker.must("maker", "hedge", side, amount, "EUR", "--at", "1", "--key", key)
    time.sleep(2)
    seen = {it["asset"]: round(float(it["position"])) for it in maker.get("/v1/treasury")["positions"]}
    return abs(seen["USD"]) <= 2, f"expected the positions EUR -719 and USD 0; saw {seen}"


run(case)
