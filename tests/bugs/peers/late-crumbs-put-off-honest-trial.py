"""For a cent a minute, a neighbour keeps the doubts on an honest next hop's lane from ever being judged, so an honest peer is never cleared.

The ring is neighbour, relay, far, neighbour, with 2 Mbit/s between relay and far. An honest peer pays far 200, and the relay is then restarted, which loses nothing.
Every 3 s the neighbour fulfils 1,500 crumbs at the last moment. Some come late, and each starts far's trial again. With --control the packets are of nothing.
With --in-time they are of 4.50 in all and have 15 s, so that far's captures overtake their Fulfills, which looks like a loss.
"""

import os
import sys
import time
from decimal import Decimal

from neighbour import FUND, USD, fulfill_frame, lane, limits, link_over_line, on_prepare
from operators import Network, carries, link, need
from ring import Ring
from wire import CONTROL, run

AMOUNT, SECONDS = (3_000_000, 15) if "--in-time" in sys.argv else (100, 3.2)


def case(net: Network) -> tuple[bool, str, str]:
    made, held = Ring(net, lambda *ends: link_over_line(net, *ends, limits(1000, 500), 0.02, 250_000)), []
    relay, far, odd, back = made.relay, made.far, made.odd, made.back
    made.hub.must("ledger", "deposit", odd.key, "200", "USD")
    odd.order(FUND, relay, 220)
    honest = net.node("honest", made.hub, "10000 USD")
    link(honest, relay, "1000 USD")
    need("a payment", lambda: honest.pay(far.address, "200").complete)
    relay.restart()
    need("the link", lambda: carries(relay, far))
    into, preimage, until = odd.link(relay), os.urandom(32), time.time() + 60
    on_prepare(back, held.append)
    while time.time() < until:
        due = time.time() + 2.7
        frame = into.prepare(
            USD, [(far.key, USD), (odd.key, USD)], "g", [(0 if CONTROL else AMOUNT, b"", preimage)], SECONDS
        )
        for _ in range(15):
            into.send(*(b"\2" + os.urandom(8) + frame[9:] for _ in range(100)))
            time.sleep(0.045)
        time.sleep(max(0, due - 0.9 - time.time()))
        back.send(*(fulfill_frame(it.id, it.value, [(preimage, bytes(256))]) for it in held))
        held.clear()
        time.sleep(max(0, due + 0.3 - time.time()))
    shown = relay.lane(honest)
    doubt = sum(Decimal(it["in_doubt"]) + Decimal(it["blamed"]) for it in shown["charges"])
    return (
        doubt == 0,
        "60 s after the relay's start nothing of the honest peer's is in doubt or blamed",
        f"{doubt} in doubt, with a loss of {lane(relay, 'far')['loss']} on far's lane; the neighbour has paid {lane(relay, 'odd')['earned']}",
    )


run(case)
