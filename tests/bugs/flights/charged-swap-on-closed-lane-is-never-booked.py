"""A maker's customer pays for a swap whose lane was closed without an answer, and the swap is in no position.

The maker may be short 1,000 EUR. Its customer pays 900 USD to an honest peer's EUR account, and the line back stays cut. The peer
captures the money, in whole cents. The operator closes the lane, and charges the customer. With --control the line comes back instead.
"""

import threading
from decimal import Decimal

from firm import must
from frame import run
from one_way import one_way_line
from operators import HOST, carries, need, within
from swapper import EUR, maker_with


def case(net, control):
    maker, _ = maker_with(net, "50000", "100000", "100000", ("1000", "1000"))
    peer, passes = net.node("peer", net.hubs[0], "20000 EUR"), threading.Event()
    passes.set()
    lanes = {EUR: {"hold": "10000", "cap": "5000", "largest_packet": "1000"}}
    maker.put(
        "/v1/peers/peer", {"key": peer.key, "address": f"{HOST}:{one_way_line(net, peer.port, passes)}", "lanes": lanes}
    )
    peer.put("/v1/peers/maker", {"key": maker.key, "lanes": lanes})
    need("a first swap", lambda: carries(maker, peer) and maker.pay(peer.address, "1").complete, 60)
    order = {"key": "k", "to": peer.address, "amount": "900", "minimum": "850", "timeout_s": 3}
    path = "/v1/accounts/main/payments"
    passes.clear()
    net.cleanup.callback(passes.set)
    must(maker, "POST", f"{path}?wait_s=0", order)
    need("the deadline", lambda: Decimal(maker.lane(peer)["overdue"]["value"]) > 850)
    need("the capture", lambda: Decimal(maker.lane(peer)["loss"]) > 850, 60)
    if control:
        passes.set()
        need("the payment", lambda: maker.get(f"{path}/k")["state"] == "complete", 60)
    else:
        maker.must("peer", "remove", "peer")
        need("the flight's end", lambda: not maker.balance(field="overdue"))
        must(maker, "POST", f"{path}/k/abandon?doubt=charge")
    need("the charge", lambda: Decimal(maker.get(f"{path}/k")["sent"]) == 900)
    positions = lambda: maker.get("/v1/prices")["risk"]["positions"]
    short = lambda: next(Decimal(it["short"]) for it in positions() if it["asset"] == "EUR")
    sold = peer.balance() - 20000
    held = within(3, lambda: short() > 850)
    return (
        held,
        f"expected a position of about 900 EUR short; saw {sold:f} sold, 900 USD charged, and {short():f} short",
    )


run(case)
