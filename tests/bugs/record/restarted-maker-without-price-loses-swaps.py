"""A maker whose feed is pushed every 10 s loses the swaps in flight at a restart of 0.1 s, since a repeat needs a price.

With --control the next reading is pushed as soon as the maker is back.
"""

import signal
import threading
import time
from decimal import Decimal

from operators import Network, link, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2")
    sender, receiver = net.node("sender", hub, "10000 USD"), net.node("receiver", hub, "10000 EUR")
    maker = net.maker("maker", hub, "10000 USD", "10000 EUR")
    terms = {
        "unit": "USD",
        "methods": ["USD@york", "EUR@york"],
        "depth": "100000",
        "loss_budget": "100000",
        "valid_ms": 30000,
    }
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "10000", "EUR": "10000"}})
    link(sender, maker, "1000 USD@york")
    link(maker, receiver, "1000 EUR@york")

    def push() -> None:
        status, _ = maker.api("POST", "/v1/feed", {"read_at": int(time.time() * 1000), "prices": {"EUR": "1"}})
        need("the reading to be taken", lambda: status < 300, 0)

    push()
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
    maker.start()
    outage = time.time() - began
    time.sleep(0 if CONTROL else 8)
    push()
    paying.join()
    lost = Decimal(receiver.lane(maker)["counters"]["earned"]) - Decimal(maker.lane(receiver)["counters"]["owed"])
    return (
        lost == 0,
        "no drift after an outage under 4 s",
        f"the maker lost {lost} EUR in an outage of {outage:.1f} s; the payment is {outcome[0]}",
    )


run(case)
