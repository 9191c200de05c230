"""A maker whose feed is pushed every 10 s loses the swaps in flight at a restart of 0.1 s, since a repeat needs a price.

With --control the next reading is pushed as soon as the maker is back.
"""

import time

from operators import Network, link, need
from swap_in_flight import crash_under_swap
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

    def restart() -> None:
        maker.start()
        time.sleep(0 if CONTROL else 8)
        push()

    push()
    return crash_under_swap([sender, maker, receiver], 100, restart)


run(case)
