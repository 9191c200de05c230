"""After a clean restart of a maker, a neighbour swaps a whole cap past its position limit, out of customers' money, at a dead price.

The maker owns 100 EUR, with a position limit of 100 and a loss budget of 10. Its customer has 10,000 EUR. The neighbour swaps 1 USD.
The maker is stopped with SIGTERM, with nothing in flight, and started again. Meanwhile the euro has risen by 4%. The neighbour then marks a new
swap of 450 USD `resent`, and fulfils it as its own next hop. With --control that swap is not marked.
With --crash the maker is killed, just after a real swap of 90 USD, and the false repeat is of as much. With --funds too, but only its own money limits it.
"""

import os
import signal
import sys
import time
from decimal import Decimal

from neighbour import FUND, USD, Member, fulfill_frame, lane, on_prepare, said, units
from operators import Feed, Network, need
from rawlink import Peer, blob, listed, raw
from wire import CONTROL, run

EUR = "EUR@york"
LIMIT = "1000" if "--funds" in sys.argv else "100"
CRASHES = "--crash" in sys.argv or "--funds" in sys.argv


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2")
    maker = net.node("maker", hub, "10000 USD", "10000 EUR")
    for asset in ("USD", "EUR"):
        hub.must("ledger", "deposit", maker.invite, "100", asset)
    feed = Feed(maker, '{"EUR": "1.00"}')
    maker.restart()
    terms = {"unit": "USD", "methods": [USD, EUR], "depth": "100", "loss_budget": "10"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": LIMIT, "EUR": LIMIT}})
    odd = Member(hub, money="1000")
    limits = {"hold": "1000", "cap": "600", "largest_packet": "600"}
    maker.put("/v1/peers/odd", {"key": odd.key, "lanes": {USD: limits, EUR: limits}})
    odd.order(FUND, maker, 1000)

    def connect() -> Peer:
        peer = Peer(maker, odd.secret)
        peer.send(b"\x09" + listed([blob(it) + blob(raw(hub.key)) for it in (USD, EUR)]))
        on_prepare(peer, lambda it: peer.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")])))
        need(
            "credit", lambda: lane(maker, "odd", USD)["receivable"] > 900 and lane(maker, "odd", EUR)["sendable"] > 900
        )
        return peer

    def swap(amount: int, flags: bytes = b"\0\0") -> bytes:
        preimage = os.urandom(32)
        peer.send(peer.prepare(USD, [(odd.key, EUR)], "g.self", [(units(amount), preimage, preimage)], flags=flags))
        return peer.answers.get(timeout=20)

    peer = connect()
    need("a first swap", lambda: said(swap(90 if CRASHES else 1)) == "Fulfill")
    time.sleep(0.5)
    maker.stop(signal.SIGKILL if CRASHES else signal.SIGTERM)
    feed.prices = '{"EUR": "1.04"}'
    maker.start()
    peer = connect()
    time.sleep(2)
    answer = said(swap(90 if CRASHES else 450, b"\0\0" if CONTROL else b"\1\0"))
    time.sleep(2.5)
    sold = lane(maker, "odd", EUR)["owed"]
    return (
        sold <= Decimal(100),
        "a maker that owns 100 EUR sells at most 100",
        f"the second swap got a {answer}, and the maker has sold {sold} EUR while its feed says 1.04",
    )


run(case)
