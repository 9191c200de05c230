"""One next hop with two lanes at a maker shuts an honest peer's other routes for good, and pays and takes nothing.

Default limits. `odd` sends to itself round the ring odd, a, b, odd, leaving b in USD and in EUR by turns, and answers each too late. b blames a for those,
pair by pair. Then odd goes quiet, and a pays c through b. With --control odd has only its USD lane.
"""

import os
import time
from decimal import Decimal

from neighbour import FUND, USD, Member, fulfill_frame, lane, on_prepare, units
from operators import Feed, link, need
from rawlink import blob, listed, raw
from wire import CONTROL, run

EUR, ROUNDS = "EUR@york", 7


def case(net) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2")
    a, c = net.node("a", hub, "10000 USD"), net.node("c", hub, "10000 USD")
    b = net.maker("b", hub, "10000 USD", "10000 EUR")
    Feed(b, '{"EUR": "1"}')
    b.restart()
    terms = {"unit": "USD", "methods": [USD, EUR], "depth": "100000", "loss_budget": "1000"}
    b.put("/v1/maker", terms | {"position_limits": {"USD": "10000", "EUR": "10000"}})
    link(a, b, f"1000 {USD}")
    link(b, c, f"1000 {USD}")
    odd, held, methods = Member(hub, money="1000"), [], [USD] if CONTROL else [USD, EUR]
    usual = {"hold": "1000", "cap": "500", "largest_packet": "100"}
    a.put("/v1/peers/odd", {"key": odd.key, "lanes": {USD: usual}})
    b.put("/v1/peers/odd", {"key": odd.key, "lanes": dict.fromkeys(methods, usual)})
    odd.order(FUND, a, 1000)
    into, back = odd.link(a), odd.link(b)
    back.send(b"\x09" + listed([blob(method) + blob(raw(hub.key)) for method in methods]))
    need("credit", lambda: all(Decimal(it["sendable"]) == 1000 for it in b.peers()["odd"]["lanes"]))
    need("a payment", lambda: a.pay(c.address, "50").complete)
    on_prepare(back, held.append)
    time.sleep(15)  # a releases nothing in its first 15 s.
    for turn in range(ROUNDS * 4):
        ring = [(b.key, USD), (odd.key, methods[turn % len(methods)])]
        for amount in ["100"] * 4 + ["20"] * 4 + ["5"] * 3 + ["1"] * 4:
            into.send(into.prepare(USD, ring, "g.x", [(units(amount), b"", os.urandom(32))], 2))
        time.sleep(1.5)
        while held:
            back.send(fulfill_frame(held.pop().id, 0, []))
    time.sleep(15)
    forth, reverse = a.pay(c.address, "20"), c.pay(a.address, "20")
    shown = lane(b, "a")
    return (
        forth.complete and reverse.complete,
        "a and c still pay each other 20 through b",
        f"a to c: {forth}; c to a: {reverse}. b shows a loss of {shown['loss']} on a's lane, whose bound is {shown['bound']}, and can send {shown['sendable']} on it",
    )


run(case)
