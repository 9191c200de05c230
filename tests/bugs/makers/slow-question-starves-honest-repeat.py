"""A maker near a limit loses a whole swap at a short crash, because another swap in flight is slow. All nodes are honest.

The maker may sell 209 EUR, and its best recent rate is 4% above the present one. It has two swaps of 100 in flight: one to `quick`, which takes it, and a later one through
a relay to `hung`, which does not answer. After the start the second is asked about first, and reserves 104. The first would fit in what is left, but not at the best rate, so it waits until it expires.
With --control `hung` answers.
"""

import signal
import threading
import time
from decimal import Decimal

from operators import Feed, Network, link, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2")
    senders = [net.node(name, hub, "10000 USD") for name in ("first", "second")]
    quick, relay, hung = (net.node(name, hub, "10000 EUR") for name in ("quick", "relay", "hung"))
    maker = net.maker("maker", hub, "10000 USD", "10000 EUR")
    feed = Feed(maker, '{"EUR": "0.96"}')
    maker.restart()
    terms = {"unit": "USD", "methods": ["USD@york", "EUR@york"], "depth": "100000", "loss_budget": "100000"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "10000", "EUR": "209"}})
    for sender in senders:
        link(sender, maker, "2000 USD@york")
    for one, other in ((maker, quick), (maker, relay), (relay, hung)):
        link(one, other, "2000 EUR@york")
    for sender, receiver in zip(senders, (quick, hung)):
        need("a payment", lambda: sender.pay(receiver.address, "1", minimum="0.9").complete)
    feed.prices = '{"EUR": "1"}'
    time.sleep(2)
    for sender, receiver in zip(senders, (quick, hung)):
        need("a payment", lambda: sender.pay(receiver.address, "1", minimum="0.9").complete)
    paying = []
    for sender, receiver, hop in zip(senders, (quick, hung), (quick, relay)):
        receiver.process.send_signal(signal.SIGSTOP)
        paying.append(
            threading.Thread(target=lambda: sender.pay(receiver.address, "100", 10, minimum="75", mode="whole"))
        )
        paying[-1].start()
        need("the swap to leave", lambda: Decimal(maker.lane(hop)["flying_out"]["value"]) > 90, 2)
        time.sleep(0.3)
    maker.restart()
    time.sleep(0.7)  # So that the relay's link is back first.
    quick.process.send_signal(signal.SIGCONT)
    time.sleep(0 if CONTROL else 8)
    hung.process.send_signal(signal.SIGCONT)
    for thread in paying:
        thread.join()
    time.sleep(2)
    earned, owed = Decimal(quick.lane(maker)["counters"]["earned"]), Decimal(maker.lane(quick)["counters"]["owed"])
    return (
        earned == owed,
        "no drift after an outage under 4 s",
        f"the maker lost {earned - owed:f} EUR to quick (it owes {owed:f})",
    )


run(case)
