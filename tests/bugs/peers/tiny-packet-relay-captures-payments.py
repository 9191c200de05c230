"""A relay that announces a tiny largest packet draws payments off a sound route, and they end `partial` with next to nothing sent.

All nodes are real. The second relay charges no fee, and its lanes take packets of at most a millionth. With --control
they take packets of 100.
"""

import time

from neighbour import USD
from operators import carries, need
from wire import CONTROL, run


def case(net):
    payer, _, payee = net.line(3)
    odd = net.node("odd", net.main_hub, "10000 USD")
    odd.put("/v1/fee", {"fee_ppm": 0})
    for node in (payer, payee):
        node.add_peer(odd, "1000 USD")
        odd.add_peer(node, "1000 USD")
        lanes = {USD: {"hold": "1000", "cap": "500", "largest_packet": "100" if CONTROL else "0.000001"}}
        odd.put(f"/v1/peers/{node.name}", {"key": node.key, "address": f"127.0.0.1:{node.port}", "lanes": lanes})
        need("the link", lambda: carries(node, odd) and carries(odd, node))
    time.sleep(6)
    paid = [payer.pay(payee.address, "100", 10, mode=mode) for mode in ("auto", "auto", "whole")]
    return (
        all(it.complete for it in paid),
        "three payments of 100 are complete, by the sound route",
        "; ".join(map(str, paid)),
    )


run(case)
