"""After a maker and its next relay restart, a neighbour empties the honest lane between them, through a maker that is paused.

The ring is neighbour, maker, relay, neighbour. The neighbour marks new bundles `resent`. The maker asks about each at its last rate,
the relay passes the question on, and the neighbour fulfils it. Past one cap the maker counts 0 EUR for each, and the relay all of it.
With --control only the maker restarts.
"""

import os
import signal
import time
from decimal import Decimal

from neighbour import FUND, USD, Member, fulfill_frame, lane, limits, on_prepare, units
from operators import Network, carries, need
from rawlink import blob, listed, raw
from wire import CONTROL, run

EUR = "EUR@york"


def case(net: Network) -> tuple[bool, str, str]:
    corridor = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    maker, relay, hub = corridor.maker, corridor.receiver, net.hubs[0]
    odd = Member(hub, money="3000")
    maker.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(100)})
    relay.put("/v1/peers/odd", {"key": odd.key, "lanes": {EUR: limits(3000)[USD]}})
    odd.order(FUND, maker, 3000)

    def connect():
        into, back = odd.link(maker), odd.link(relay)
        back.send(b"\x09" + listed([blob(EUR) + blob(raw(hub.key))]))
        on_prepare(back, lambda it: back.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")])))
        need("credit", lambda: lane(maker, "odd")["receivable"] > 2000 and lane(relay, "odd")["sendable"] > 2000)
        return into

    def send(amount: int, flags: bytes) -> bool:
        preimage, ring = os.urandom(32), [(relay.key, EUR), (odd.key, EUR)]
        into.send(into.prepare(USD, ring, "g.self", [(units(amount), preimage, preimage)], 2, flags=flags))
        return into.answers.get(timeout=20)[0] == 3

    time.sleep(15)  # Until the relay no longer resumes after its first start.
    into = connect()
    need("a swap", lambda: send(1, b"\0\0"))
    maker.must("maker", "pause")
    need("the pause", lambda: not send(1, b"\0\0"))
    for node in [maker] if CONTROL else [maker, relay]:
        node.stop(signal.SIGTERM)
        node.start()
    need("the link", lambda: carries(maker, relay))
    into, count = connect(), 0
    while count < 50 and send(50, b"\1\0"):
        count += 1
        time.sleep(0.02)
    time.sleep(28)  # Past any trial.
    earned, owed = Decimal(relay.lane(maker)["counters"]["earned"]), Decimal(maker.lane(relay)["counters"]["owed"])
    maker.must("maker", "resume")
    time.sleep(2)
    saw = (
        f"the paused maker (cap 500) sold {earned:f} EUR and counted {owed:f}; its honest lane shows a loss of {maker.lane(relay)['loss']}, "
        f"the neighbour's (bound 200) has charges {maker.peers()['odd']['lanes'][0].get('charges')}; "
        f"a payment afterwards is {corridor.pay('100', minimum='90')}"
    )
    return (
        earned == owed and earned <= 502,
        "a paused maker converts at most one cap of repeats, and counts what it gives",
        saw,
    )


run(case)
