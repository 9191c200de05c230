"""A neighbour has a maker sell past its position limit, by using one bundle id twice just after the maker's clean restart.

The maker takes the late Reject of a worthless bundle for the answer to a swap under the same id, and cancels the fill.
The next hop fulfils the swap and captures it. With --control each swap has an id of its own.
"""

import os
import time

from neighbour import FUND, USD, Member, hold, lane, limits, link_over_line, payment, secret_with
from operators import Feed, carries, need
from wire import CONTROL, run

EUR = "EUR@york"


def case(net):
    hub = net.hub("york", "USD:2", "EUR:2")
    maker, far = net.node("maker", hub, "1 USD", "1 EUR"), net.node("far", hub, "1 EUR")
    for node, value, asset in ((maker, "2000", "USD"), (maker, "2000", "EUR"), (far, "2000", "EUR")):
        hub.must("ledger", "deposit", node.invite, value, asset)
    link_over_line(net, maker, far, {EUR: limits(1000, 500)[USD]}, 0.02)
    odd = Member(hub, money="100")
    maker.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(100)})
    odd.order(FUND, maker, 100)
    need("the neighbour's credit", lambda: lane(maker, "odd")["receivable"] == 100)
    Feed(maker, '{"USD": "1", "EUR": "1"}')
    terms = {"unit": "USD", "methods": [USD, EUR], "depth": "1000000", "loss_budget": "100000"}
    maker.restart()
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "50", "EUR": "50"}})
    maker.stop(15)
    maker.start()
    need("the link", lambda: carries(maker, far))
    peer, until, route = odd.link(maker), time.monotonic() + 12, [(far.key, EUR)]
    agreed = secret_with(peer, far)
    while time.monotonic() < until:
        id, (to, parts) = os.urandom(8), payment(peer, agreed, far.address, 8)
        peer.send(peer.prepare(USD, route, to, [(0, b"", b"")], 0.51, id, b"\1\0"))
        peer.answers.get(timeout=20)
        peer.send(peer.prepare(USD, route, to, parts, 8, None if CONTROL else id))
        peer.answers.get(timeout=20)
        time.sleep(0.05)
    # A barred id refuses the swap, so swaps under new ids show that the limit is what stops the selling.
    for _ in range(8):
        peer.send(peer.prepare(USD, route, *payment(peer, agreed, far.address, 8), 8))
        peer.answers.get(timeout=20)
    time.sleep(3)
    sold = far.balance() - 1
    need("sales up to the limit", lambda: sold > 40)
    return (
        sold <= 50,
        "the maker sells at most its position limit of 50 EUR",
        (
            f"the receiver got {sold} EUR; at the hub the maker paid {hold(hub, maker, far)['captured']} EUR and the neighbour "
            f"{hold(hub, odd, maker)['captured']} USD"
        ),
    )


run(case)
