"""A maker that restarts in 0.1 s loses a swap in flight if that was over half of its own money in the asset that it sold.

The next hop has counted the swap, which seems a loss, so the maker has too little left to convert the repeat.
Its feed is live throughout. With --control it has 1,000 EUR of its own and not 150.
"""

import signal
import threading
import time
from decimal import Decimal

from operators import Feed, Network, link, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2")
    sender, receiver = net.node("sender", hub, "10000 USD"), net.node("receiver", hub, "10000 EUR")
    maker = net.maker("maker", hub, "10000 USD")
    hub.must("ledger", "deposit", maker.invite, "1000" if CONTROL else "150", "EUR")
    Feed(maker, '{"EUR": "1"}')
    maker.restart()
    terms = {"unit": "USD", "methods": ["USD@york", "EUR@york"], "depth": "100000", "loss_budget": "100000"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "10000", "EUR": "10000"}})
    link(sender, maker, "1000 USD@york")
    link(maker, receiver, "1000 EUR@york")
    need("a payment", lambda: sender.pay(receiver.address, "1", minimum="0.9").complete)
    outcome = []
    paying = threading.Thread(target=lambda: outcome.append(sender.pay(receiver.address, "100", 30, minimum="90")))
    receiver.process.send_signal(signal.SIGSTOP)  # Only to hold the swap in flight for a moment.
    paying.start()
    need("the swap to leave", lambda: maker.lane(receiver)["flying_out"]["value"] != "0.00", 2)
    time.sleep(0.05)
    began = time.time()
    maker.stop()
    receiver.process.send_signal(signal.SIGCONT)
    time.sleep(0.1)
    maker.start()
    outage = time.time() - began
    paying.join()
    lost = Decimal(receiver.lane(maker)["counters"]["earned"]) - Decimal(maker.lane(receiver)["counters"]["owed"])
    return (
        lost == 0,
        "no drift after an outage under 4 s",
        f"the maker lost {lost:f} EUR in an outage of {outage:.1f} s; the payment is {outcome[0]}",
    )


run(case)
