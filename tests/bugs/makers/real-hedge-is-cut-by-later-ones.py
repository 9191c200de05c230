"""A maker records only true hedges, each of which flattens it. It pays for the first, 800 EUR, before it records it.
It then sells and hedges 300 more, buys 800 EUR from customers, and sells those. In the control it sells 799.
"""

import time

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    corridor = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    maker, sender, receiver = corridor.maker, corridor.sender, corridor.receiver
    receiver.put("/v1/trusted-makers", {"makers": [maker.get("/v1/status")["id"]]})
    need("a way back", lambda: receiver.quote(sender.address, "10"))

    def swap(payer, payee, hundreds: int) -> None:
        for _ in range(hundreds):
            need("a swap", lambda: payer.pay(payee.address, "100", 20).complete, 0)

    def hedge(side: str, amount: str, key: str) -> None:
        time.sleep(2)
        maker.must("maker", "hedge", side, amount, "EUR", "--at", "1", "--key", key)

    swap(sender, receiver, 8)
    maker.must("withdraw", "800", "USD", "--key", "rebalance-1")
    hedge("buy", "800", "deal-1")
    swap(sender, receiver, 3)
    hedge("buy", "300", "deal-2")
    swap(receiver, sender, 8)
    hedge("sell", "799" if control else "800", "deal-3")
    time.sleep(2)
    seen = {it["asset"]: round(float(it["position"])) for it in maker.get("/v1/treasury")["positions"]}
    return all(abs(it) <= 5 for it in seen.values()), f"expected both positions near 0; saw {seen}"


run(case)
