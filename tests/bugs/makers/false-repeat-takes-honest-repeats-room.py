"""After a short crash, a neighbour's false repeat takes the room of an honest swap, so the maker passes its limit and loses that swap.

The maker may sell 210 EUR. The neighbour has swapped 100, and an honest swap of 100 is in flight. The maker is killed and started. The neighbour's line is
the shorter, and it marks a new swap of 100 `resent`. With --funds the maker's own money is the limit. With --control the swap is not marked.
"""

import signal
import sys
import threading
import time
from decimal import Decimal

from neighbour import USD, lane, link_over_line, said
from operators import Feed, Network, link, need
from swapper import EUR, Swapper
from wire import CONTROL, run

FUNDS = "--funds" in sys.argv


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
    odd = Swapper(net, maker)
    odd.connect(800, 90)
    need("a payment", lambda: sender.pay(receiver.address, "1", minimum="0.9").complete)
    need("a first swap", lambda: said(odd.swap("100")) == "Fulfill")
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
    odd.connect(800, 90)
    answer = said(odd.swap("100", resent=not CONTROL))
    paying.join()
    time.sleep(2)
    earned, owed = lane(receiver, "maker")["earned"], lane(maker, "receiver")["owed"]
    sold = earned + odd.euros()["owed"]
    return (
        sold <= 210 and earned == owed,
        "at most 210 EUR paid out, and no drift",
        f"the second swap got a {answer}; {sold:f} paid out, and {earned - owed:f} lost on the honest receiver's lane",
    )


run(case)
