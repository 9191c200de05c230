"""A maker near a limit loses part of a swap in flight at a short crash, if the asset that it sells has fallen meanwhile. All nodes are honest.

The maker may sell 402 EUR, and has four swaps of 100 in flight, which the receiver takes. It is killed, and the euro falls by 4%. The first repeats reserve 104 each
at the new price, though they will be counted as 100. The last is then asked about for only the room that is left, and is counted as that.
With --control the price stays.
"""

import sys
import time

from operators import Feed, Network, link, need
from swap_in_flight import crash_under_swap
from wire import CONTROL, run

FUNDS = "--funds" in sys.argv


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2", "EUR:2")
    sender, receiver = net.node("sender", hub, "10000 USD"), net.node("receiver", hub, "10000 EUR")
    maker = net.maker("maker", hub, "10000 USD")
    hub.deposit(maker, "10000 EUR")
    hub.must("ledger", "deposit", maker.invite, "403" if FUNDS else "10000", "EUR")
    feed = Feed(maker, '{"EUR": "1"}' if CONTROL else '{"EUR": "0.96"}')
    maker.restart()
    terms = {"unit": "USD", "methods": ["USD@york", "EUR@york"], "depth": "100000", "loss_budget": "100000"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "10000", "EUR": "10000" if FUNDS else "403"}})
    link(sender, maker, "2000 USD@york")
    link(maker, receiver, "2000 EUR@york")

    need("an earlier swap", lambda: sender.pay(receiver.address, "1", minimum="0.9").complete)
    feed.prices = '{"EUR": "1"}'
    time.sleep(2)
    return crash_under_swap([sender, maker, receiver], 100, maker.start, 4)


run(case)
