"""After a maker's crash, a next hop's word for a repeat that was priced takes the maker past its position limit, by the move of the price.

The limit is 100 EUR. The neighbour rejects a swap of its own of 90 USD at 1.00. After the crash the euro costs 1.01. It marks a new swap of 100.9 USD `resent`,
which is priced at under 100 EUR, and says that it has counted more. With --control it says what it got.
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


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2")
    maker = net.node("maker", hub, "10000 USD", "10000 EUR")
    for asset in ("USD", "EUR"):
        hub.must("ledger", "deposit", maker.invite, "1000", asset)
    feed = Feed(maker, '{"EUR": "1.00"}')
    maker.restart()
    terms = {"unit": "USD", "methods": [USD, EUR], "depth": "1000", "loss_budget": "10"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "1000", "EUR": "100"}})
    odd = Member(hub, money="1000")
    limits = {"hold": "1000", "cap": "600", "largest_packet": "600"}
    maker.put("/v1/peers/odd", {"key": odd.key, "lanes": {USD: limits, EUR: limits}})
    odd.order(FUND, maker, 1000)

    takes = False

    def answer(it) -> bytes:
        return (
            fulfill_frame(it.id, it.value * (1 if CONTROL else 2), [(it.parts[0][2], b"")])
            if takes
            else b"\4" + it.id + b"\0F99\0\0\0"
        )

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
    need("a first swap to be rejected", lambda: b"F99" in swap("90"))
    time.sleep(0.5)
    maker.stop(signal.SIGKILL)
    feed.prices, takes = '{"EUR": "1.01"}', True
    maker.start()
    peer = connect()
    time.sleep(2)
    got = said(swap("100.9", b"\1\0"))
    time.sleep(1)
    sold = lane(maker, "odd", EUR)["owed"]
    return (
        sold <= Decimal(100),
        "at most the position limit of 100",
        f"the swap got a {got}, and the maker has sold {sold} EUR",
    )


run(case)
