"""A maker buys 800 EUR at 1, which are delivered. While another purchase is undelivered, it really sells 800 EUR at 1.

The control sells at 1.00001.
"""

import time

from frame import run
from operators import need


def case(net, control):
    corridor = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    maker, hub = corridor.maker, net.hubs[0]
    corridor.receiver.put("/v1/trusted-makers", {"makers": [maker.get("/v1/status")["id"]]})

    def positions():
        time.sleep(2)
        return {it["asset"]: round(float(it["position"])) for it in maker.get("/v1/treasury")["positions"]}

    for _ in range(8):
        need("a swap", lambda: corridor.pay("100", 20).complete, 0)
    maker.must("withdraw", "800", "USD", "--key", "pays-deal-1")
    time.sleep(2)
    maker.must("maker", "hedge", "buy", "800", "EUR", "--at", "1", "--key", "deal-1")
    hub.must("ledger", "deposit", maker.invite, "800", "EUR")
    print("deal 1 is delivered:", positions())
    need("a swap", lambda: corridor.pay("50", 20).complete, 0)
    maker.must("maker", "hedge", "buy", "50", "EUR", "--at", "1", "--key", "deal-2")
    need("a price", lambda: corridor.receiver.quote(corridor.sender.address, "1"))
    for _ in range(8):
        need("a swap back", lambda: corridor.receiver.pay(corridor.sender.address, "100", 20).complete, 0)
    before = positions()
    maker.must("maker", "hedge", "sell", "800", "EUR", "--at", "1.00001" if control else "1", "--key", "deal-3")
    after = positions()
    return all(abs(it) < 20 for it in after.values()), f"expected the sale to flatten {before}; saw {after}"


run(case)
