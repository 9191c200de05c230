"""A relay that restarts together with the maker before it loses a whole swap of 400, if the price has moved at all.

sender - maker - relay - receiver. Both are back in well under a second, and the price has moved by 0.001%. The repeat
has another amount, so the relay does not know it for the bundle that it has listed. With --control the price stays.
With --fall the repeat is 0.5% smaller, and the relay bears that.
"""

import sys
import time

from operators import Network, link
from swap_in_flight import crash_under_swap
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    corridor = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    sender, maker, relay = corridor.sender, corridor.maker, corridor.receiver
    receiver = net.node("last", net.hubs[0], "10000 EUR")
    link(relay, receiver, "1000 EUR@york")

    def restart() -> None:
        price = "1" if CONTROL else "1.005" if "--fall" in sys.argv else "0.99999"
        corridor.feed.prices = f'{{"EUR": "{price}"}}'
        time.sleep(0.3)
        maker.start()
        relay.start()

    return crash_under_swap([sender, maker, relay, receiver], 400, restart)


run(case)
