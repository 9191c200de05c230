"""After a maker's crash, money that a peer has already stolen counts as the maker's own, so false repeats sell its customers' money.

The maker owns 300 EUR, and its customer has 10,000. The neighbour rejects a swap of its own of 280 USD, which leaves a ceiling, and captures 290 EUR of its hold unearned.
The maker shows that loss, and owns 10. After the crash the neighbour marks a new swap of 280 `resent`. With --control it is not marked.
"""

import os
import signal
import time
from decimal import Decimal

from neighbour import CAPTURE, FUND, USD, Member, fulfill_frame, lane, on_prepare, said, units
from operators import Feed, Network, need
from rawlink import Peer, blob, listed, raw, varint
from wire import CONTROL, run

EUR = "EUR@york"
LIMIT = "1000"


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2")
    maker = net.node("maker", hub, "10000 USD", "10000 EUR")
    for asset in ("USD", "EUR"):
        hub.must("ledger", "deposit", maker.invite, "300", asset)
    Feed(maker, '{"EUR": "1.00"}')
    maker.restart()
    terms = {"unit": "USD", "methods": [USD, EUR], "depth": "1000", "loss_budget": "1000"}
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
            "credit", lambda: lane(maker, "odd", USD)["receivable"] > 900 and lane(maker, "odd", EUR)["sendable"] > 600
        )
        return peer

    def swap(amount: str, flags: bytes = b"\0\0") -> bytes:
        preimage = os.urandom(32)
        peer.send(peer.prepare(USD, [(odd.key, EUR)], "g.self", [(units(amount), preimage, preimage)], flags=flags))
        return peer.answers.get(timeout=20)

    peer = connect()
    need("a first swap to be rejected", lambda: b"F99" in swap("280"))
    odd.caller.send(b"\2\1\0\0" + listed([bytes([CAPTURE]) + blob(raw(maker.key)) + blob("EUR") + varint(units(290))]))
    need("the loss", lambda: lane(maker, "odd", EUR)["loss"] == 290)
    time.sleep(2)
    maker.stop(signal.SIGKILL)
    takes = True
    maker.start()
    peer = connect()
    time.sleep(2)
    got = said(swap("280", b"\0\0" if CONTROL else b"\1\0"))
    time.sleep(2.5)
    it = lane(maker, "odd", EUR)
    return (
        it["owed"] <= Decimal(10),
        "a maker that has 10 EUR of its own left sells at most 10",
        f"the swap got a {got}, and the maker has sold {it['owed']} EUR; the lane shows a loss of {it['loss']}",
    )


run(case)
