"""A maker that restarts in 0.1 s loses a swap in flight if that was over half of its own money in the asset that it sold.

The next hop has counted the swap, which seems a loss, so the maker has too little left to convert the repeat.
Its feed is live throughout. With --control it has 1,000 EUR of its own and not 150.
"""

import time

from operators import Feed, Network, link
from swap_in_flight import crash_under_swap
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
    return crash_under_swap([sender, maker, receiver], 100, lambda: time.sleep(0.1) or maker.start())


run(case)
