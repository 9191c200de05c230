"""After a clean restart of a maker, a neighbour swaps a whole cap past its position limit, out of customers' money, at a dead price.

The maker owns 100 EUR, with a position limit of 100 and a loss budget of 10. Its customer has 10,000 EUR. The neighbour swaps 1 USD.
The maker is stopped with SIGTERM, with nothing in flight, and started again. Meanwhile the euro has risen by 4%. The neighbour then marks a new
swap of 450 USD `resent`, and fulfils it as its own next hop. With --control that swap is not marked.
With --crash the maker is killed, just after a real swap of 90 USD, and the false repeat is of as much. With --funds too, but only its own money limits it.
"""

import signal
import sys
import time
from decimal import Decimal

from neighbour import said
from operators import Network, need
from swapper import Swapper, maker_with
from wire import CONTROL, run

LIMIT = "1000" if "--funds" in sys.argv else "100"
CRASHES = "--crash" in sys.argv or "--funds" in sys.argv


def case(net: Network) -> tuple[bool, str, str]:
    maker, feed = maker_with(net, "100", "100", "10", (LIMIT, LIMIT))
    odd = Swapper(net, maker)
    odd.connect()
    need("a first swap", lambda: said(odd.swap("90" if CRASHES else "1")) == "Fulfill")
    time.sleep(0.5)
    maker.stop(signal.SIGKILL if CRASHES else signal.SIGTERM)
    feed.prices = '{"EUR": "1.04"}'
    maker.start()
    odd.connect()
    time.sleep(2)
    answer = said(odd.swap("90" if CRASHES else "450", resent=not CONTROL))
    time.sleep(2.5)
    sold = odd.euros()["owed"]
    return (
        sold <= Decimal(100),
        "a maker that owns 100 EUR sells at most 100",
        f"the second swap got a {answer}, and the maker has sold {sold} EUR while its feed says 1.04",
    )


run(case)
