"""A mistaken hedge and its opposite leave a position in the unit. The control withdraws nothing first."""

import time

from frame import run
from operators import need


def case(net, control):
    corridor = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    maker = corridor.maker
    for _ in range(8):
        need("a swap", lambda: corridor.pay("100", 20).complete, 0)
    if not control:
        maker.must("withdraw", "800", "USD", "--key", "rebalance-1")

    def positions():
        time.sleep(2)
        return {it["asset"]: round(float(it["position"])) for it in maker.get("/v1/treasury")["positions"]}

    before = positions()
    maker.must("maker", "hedge", "buy", "800", "EUR", "--at", "1", "--key", "slip")
    maker.must("maker", "hedge", "sell", "800", "EUR", "--at", "1", "--key", "undo")
    after = positions()
    held = all(abs(after[it] - before[it]) <= 2 for it in before)
    return held, f"expected the positions {before} again; saw {after}"


run(case)
