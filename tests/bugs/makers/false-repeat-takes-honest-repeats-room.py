"""After a short crash, a neighbour's false repeat takes the room of an honest swap, so the maker passes its limit and loses that swap.

The maker may sell 210 EUR. The neighbour has swapped 100, and an honest swap of 100 is in flight. The maker is killed and started. The neighbour's line is
the shorter, and it marks a new swap of 100 `resent`. With --funds the maker's own money is the limit. With --control the swap is not marked.
"""

import os
import signal
import sys
import threading
import time
from decimal import Decimal

from neighbour import FUND, USD, Member, fulfill_frame, lane, link_over_line, on_prepare, said, units
from operators import Feed, Network, link, need
from rawlink import Peer, blob, listed, raw
from wire import CONTROL, run

EUR, FUNDS = "EUR@york", "--funds" in sys.argv


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2")
    sender, receiver = net.node("sender", hub, "10000 USD"), net.node("receiver", hub, "10000 EUR")
    maker = net.maker("maker", hub, "10000 USD")
    hub.deposit(maker, "10000 EUR")
    hub.must("ledger", "deposit", maker.invite, "210" if FUNDS else "10000", "EUR")
    Feed(maker, '{"EUR": "1"}')
    maker.restart()
    terms = {"unit": "USD", "methods": [USD, EUR], "depth": "100000", "loss_budget": "100000"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "10000", "EUR": "10000" if FUNDS else "210"}})
    link_over_line(net, sender, maker, {USD: {"hold": "1000", "cap": "500", "largest_packet": "100"}}, 0.1)
    link(maker, receiver, "1000 EUR@york")
    odd = Member(hub, money="1000")
    limits = {"hold": "1000", "cap": "600", "largest_packet": "600"}
    maker.put("/v1/peers/odd", {"key": odd.key, "lanes": {USD: limits, EUR: limits}})
    odd.order(FUND, maker, 1000)

    def connect() -> Peer:
        peer = Peer(maker, odd.secret)
        peer.send(b"\x09" + listed([blob(it) + blob(raw(hub.key)) for it in (USD, EUR)]))
        on_prepare(peer, lambda it: peer.send(fulfill_frame(it.id, it.value, [(it.parts[0][2], b"")])))
        need("credit", lambda: lane(maker, "odd", USD)["receivable"] > 800 and lane(maker, "odd", EUR)["sendable"] > 90)
        return peer

    def swap(flags: bytes = b"\0\0") -> str:
        preimage = os.urandom(32)
        peer.send(peer.prepare(USD, [(odd.key, EUR)], "g.self", [(units(100), preimage, preimage)], flags=flags))
        return said(peer.answers.get(timeout=20))

    peer = connect()
    need("a payment", lambda: sender.pay(receiver.address, "1", minimum="0.9").complete)
    need("a first swap", lambda: swap() == "Fulfill")
    paying = threading.Thread(target=lambda: sender.pay(receiver.address, "100", 12, minimum="75", mode="whole"))
    receiver.process.send_signal(signal.SIGSTOP)  # Only to hold the swap in flight for a moment.
    paying.start()
    need(
        "the swap to leave",
        lambda: lane(maker, "receiver")["owed"] and Decimal(maker.lane(receiver)["flying_out"]["value"]) > 90,
        2,
    )
    time.sleep(0.05)
    maker.stop()
    receiver.process.send_signal(signal.SIGCONT)
    maker.start()
    peer = connect()
    answer = swap(b"\0\0" if CONTROL else b"\1\0")
    paying.join()
    time.sleep(2)
    earned, owed = lane(receiver, "maker")["earned"], lane(maker, "receiver")["owed"]
    sold = earned + lane(maker, "odd", EUR)["owed"]
    return (
        sold <= 210 and earned == owed,
        "at most 210 EUR paid out, and no drift",
        f"the second swap got a {answer}; {sold:f} paid out, and {earned - owed:f} lost on the honest receiver's lane",
    )


run(case)
