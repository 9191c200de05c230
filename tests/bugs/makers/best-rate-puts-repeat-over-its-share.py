"""A maker that comes back from a short crash without prices loses a whole large swap, if its rate was better a moment before. All nodes are honest.

The lane's cap is 500, of which one party may have 437.5 in flight. A swap of 435 is in flight, and the rate was 1% better two seconds earlier.
The repeat is asked about at that rate, which is over 437.5, so it never leaves. With --over-cap that rate was 15% better, which is over the cap too.
With --control the price has not moved.
"""

import sys
import time

from operators import Network, need
from swap_in_flight import crash_under_swap
from wire import CONTROL, run

AMOUNT = 430 if "--smaller" in sys.argv else 435
EARLIER = "1" if CONTROL else "0.85" if "--over-cap" in sys.argv else "0.99"


def case(net: Network) -> tuple[bool, str, str]:
    c = net.corridor("2000 USD", "1000 EUR", f'{{"EUR": "{EARLIER}"}}')
    need("a payment", lambda: c.sender.pay(c.receiver.address, "1", minimum="0.9").complete)
    c.feed.prices = '{"EUR": "1"}'
    time.sleep(2)

    def restart() -> None:
        c.feed.prices = "{}"
        c.feed.write()
        c.maker.start()

    return crash_under_swap([c.sender, c.maker, c.receiver], AMOUNT, restart)


run(case)
