"""After a maker's crash, a neighbour still sells its customers' money at a dead price, with repeats that are never drawn from the budget.

The maker owns 100 EUR, and its customer has 10,000. The neighbour rejects a swap of its own of 80 USD, which leaves a ceiling of 100. After the crash it marks five new swaps
of 100.005 USD `resent`. Less the forwarding fee each is within the ceiling, so it is covered. With the fee it is not, so nothing is drawn, and the next is covered too.
With --control they are of 100.000.
"""

import os
import signal
import time
from decimal import Decimal

from neighbour import FUND, USD, Member, fulfill_frame, lane, on_prepare, said, units
from operators import Feed, Network, need
from rawlink import Peer, blob, listed, raw
from wire import CONTROL, run

EUR = "EUR@york"
LIMIT = "1000"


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

    takes = False

    def answer(it) -> bytes:
        return fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")]) if takes else b"\4" + it.id + b"\0F99\0\0\0"

    def connect() -> Peer:
        peer = Peer(maker, odd.secret)
        peer.send(b"\x09" + listed([blob(it) + blob(raw(hub.key)) for it in (USD, EUR)]))
        on_prepare(peer, lambda it: peer.send(answer(it)))
        need(
            "credit", lambda: lane(maker, "odd", USD)["receivable"] > 900 and lane(maker, "odd", EUR)["sendable"] > 900
        )
        return peer

    def swap(amount: str, flags: bytes = b"\0\0") -> bytes:
        preimage = os.urandom(32)
        peer.send(peer.prepare(USD, [(odd.key, EUR)], "g.self", [(units(amount), preimage, preimage)], flags=flags))
        return peer.answers.get(timeout=20)

    peer = connect()
    need("a first swap to be rejected", lambda: b"F99" in swap("80"))
    time.sleep(0.5)
    maker.stop(signal.SIGKILL)
    feed.prices, takes = '{"EUR": "1.04"}', True
    maker.start()
    peer = connect()
    time.sleep(2)
    answers = []
    while len(answers) < 5 and "Reject" not in answers:
        answers.append(said(swap("100" if CONTROL else "100.005", b"\1\0")))
    time.sleep(2.5)
    sold = lane(maker, "odd", EUR)["owed"]
    return (
        sold <= Decimal(100),
        "a maker that owns 100 EUR sells at most 100",
        f"the swaps got {answers}, and the maker has sold {sold} EUR while its feed says 1.04",
    )


run(case)
