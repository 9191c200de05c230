"""A maker with no price and the relay after it restart together. With the lane over half full, swaps in flight are lost.

Four swaps of 100 are in flight on a cap of 500. The next reading comes 8 s later, or at once with --control.
"""

import time

from operators import Network, link, need
from swap_in_flight import crash_under_swap
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2")
    sender, maker = net.node("sender", hub, "10000 USD"), net.maker("maker", hub, "10000 USD", "10000 EUR")
    relay, receiver = net.node("relay", hub, "10000 EUR"), net.node("receiver", hub, "10000 EUR")
    terms = {"unit": "USD", "methods": ["USD@york", "EUR@york"], "depth": "100000", "loss_budget": "100000"}
    maker.put("/v1/maker", terms | {"valid_ms": 30000, "position_limits": {"USD": "10000", "EUR": "10000"}})
    link(sender, maker, "1000 USD@york")
    link(maker, relay, "5000 EUR@york")
    link(relay, receiver, "5000 EUR@york")

    def push() -> None:
        status, _ = maker.api("POST", "/v1/feed", {"read_at": int(time.time() * 1000), "prices": {"EUR": "1"}})
        need("the reading to be taken", lambda: status < 300, 0)

    def restart() -> None:
        relay.start()
        maker.start()
        time.sleep(0 if CONTROL else 8)
        push()

    push()
    return crash_under_swap([sender, maker, relay, receiver], 100, restart, 4)


run(case)
