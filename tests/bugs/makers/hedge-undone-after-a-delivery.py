"""A maker has withdrawn its dollars. It records a purchase of 800 EUR in place of 80, records the right one, deposits its
80 EUR, and undoes the slip by its opposite. In the control it undoes the slip before the deposit.
"""

import time

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    corridor = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    maker = corridor.maker

    def hedge(side: str, amount: str, key: str) -> None:
        maker.must("maker", "hedge", side, amount, "EUR", "--at", "1", "--key", key)

    for _ in range(8):
        need("a swap", lambda: corridor.pay("100", 20).complete, 0)
    maker.must("withdraw", "800", "USD", "--key", "rebalance-1")
    time.sleep(2)
    hedge("buy", "800", "slip")
    hedge("buy", "80", "right")
    if control:
        hedge("sell", "800", "undo")
    net.hubs[0].must("ledger", "deposit", maker.invite, "80", "EUR")
    time.sleep(2)
    if not control:
        hedge("sell", "800", "undo")
    time.sleep(2)
    seen = {it["asset"]: round(float(it["position"])) for it in maker.get("/v1/treasury")["positions"]}
    return abs(seen["USD"]) <= 2, f"expected the positions EUR -719 and USD 0; saw {seen}"


run(case)
