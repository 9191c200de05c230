"""A bill of 20 EUR at an outside wallet is paid from dollars, through a relay and two makers.

The payer's line has a round trip of 600 ms, as by satellite. No price moves and nothing fails. The order allows 7 s,
and 29c1ea05 needs under 4. In the control the round trip is 100 ms, and the order allows 30 s, so that a busy machine
cannot fail it.
"""

import time

from distance import slow_proxy
from frame import run
from operators import HOST, Feed, Network, Node, link, need
from outside import Wallet, allow_loopback_pointers, connect, pay, told


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub, delay = net.hub("york", "USD:2", "EUR:2", "GBP:2"), 0.05 if control else 0.3

    def maker(name: str, *assets: str) -> Node:
        node = net.maker(name, hub, *(f"50000 {it}" for it in assets))
        Feed(node, '{"EUR": "1.1", "GBP": "1.3"}')
        node.restart()
        terms = {"unit": "USD", "methods": [f"{it}@york" for it in assets], "depth": "1000000", "loss_budget": "10000"}
        node.put("/v1/maker", terms | {"position_limits": dict.fromkeys(assets, "40000")})
        return node

    payer, relay, gate = (
        net.node("s", hub, "50000 USD"),
        net.node("x", hub, "50000 USD"),
        net.node("r", hub, "50000 EUR"),
    )
    line = [payer, relay, maker("m", "USD", "GBP"), maker("n", "GBP", "EUR"), gate]
    payer.put("/v1/trusted-makers", {"makers": [it.get("/v1/status")["id"] for it in line[2:4]]})
    for one, other, asset in zip(line, line[1:], ["USD", "USD", "GBP", "EUR"]):
        link(one, other, f"2000 {asset}@york")
    for one, other in ((payer, relay), (relay, payer)):
        one.replace_address(f"{HOST}:{other.port}", slow_proxy(net, other.port, delay))
    allow_loopback_pointers(payer)
    wallet = Wallet(net, "EUR", 2)
    connect(payer, gate, wallet.answer, "EUR@york")
    need("a payment", lambda: payer.pay(gate.address, "1", 15).complete, 60)
    seen = []
    for key in "ab":
        began = time.monotonic()
        payment = pay(payer, key, to=wallet.open("20"), amount="25", timeout_s=30 if control else 7)
        seen.append((payment["state"] == "complete", f"{told(payment)} after {time.monotonic() - began:.1f} s"))
    return all(it[0] for it in seen), f"expected two bills to be paid; saw {'; '.join(it[1] for it in seen)}"


run(case)
