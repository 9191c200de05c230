"""Two makers in a row crash together, and the second, near its limit, loses a whole swap because the first one's price has moved by 2%. All nodes are honest.

Steady swaps have brought the second's ceiling down to one swap. The first maker's repeat gives a little more than that, so it is not asked about, and not priced either.
With --control the price stays.
"""

import signal
import threading
import time

from neighbour import lane
from operators import Feed, Network, await_departure, link, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "GBP:2", "EUR:2")
    sender, receiver = net.node("sender", hub, "10000 USD"), net.node("receiver", hub, "10000 EUR")
    first, second = (
        net.maker("first", hub, "10000 USD", "10000 GBP"),
        net.maker("second", hub, "10000 GBP", "10000 EUR"),
    )
    feed, _ = Feed(first, '{"GBP": "1"}'), Feed(second, '{"EUR": "1"}')
    for maker, unit, sold, limit in ((first, "USD", "GBP", "10000"), (second, "GBP", "EUR", "250")):
        maker.restart()
        terms = {"unit": unit, "methods": [f"{unit}@york", f"{sold}@york"], "depth": "100000", "loss_budget": "100000"}
        maker.put("/v1/maker", terms | {"position_limits": {unit: "10000", sold: limit}})
    link(sender, first, "2000 USD@york")
    link(first, second, "2000 GBP@york")
    link(second, receiver, "2000 EUR@york")
    swap = lambda amount="99.5": sender.pay(receiver.address, amount, 12, minimum="75", mode="whole")
    need("an earlier swap", lambda: swap("100").complete)
    time.sleep(11)
    need("a payment", lambda: sender.pay(receiver.address, "1", minimum="0.9").complete)
    receiver.process.send_signal(signal.SIGSTOP)  # Only to hold the swap in flight for a moment.
    (paying := threading.Thread(target=swap)).start()
    await_departure([sender, first, second, receiver], 2, above=90)
    time.sleep(0.05)
    first.stop()
    second.stop()
    receiver.process.send_signal(signal.SIGCONT)
    feed.prices = '{"GBP": "1"}' if CONTROL else '{"GBP": "0.98"}'
    time.sleep(0.3)
    sender.process.send_signal(signal.SIGSTOP)  # So that the makers have prices when it is back.
    second.start()
    first.start()
    time.sleep(1.2)
    sender.process.send_signal(signal.SIGCONT)
    paying.join()
    time.sleep(2)
    lost = lane(receiver, "second")["earned"] - lane(second, "receiver")["owed"]
    return lost == 0, "no drift after an outage under 4 s", f"the second maker lost {lost:f} EUR"


run(case)
