"""After a maker's crash, a next hop's word for a repeat that was priced takes the maker past its position limit, by the move of the price.

The limit is 100 EUR. The neighbour rejects a swap of its own of 90 USD at 1.00. After the crash the euro costs 1.01. It marks a new swap of 100.9 USD `resent`,
which is priced at under 100 EUR, and says that it has counted more. With --control it says what it got.
"""

import signal
import time
from decimal import Decimal

from neighbour import said
from operators import Network, need
from swapper import Swapper, maker_with
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    maker, feed = maker_with(net, "1000", "1000", "10", ("1000", "100"))
    odd = Swapper(net, maker)
    odd.counts = 0
    odd.connect()
    need("a first swap to be rejected", lambda: b"F99" in odd.swap("90"))
    time.sleep(0.5)
    maker.stop(signal.SIGKILL)
    feed.prices, odd.counts = '{"EUR": "1.01"}', 1 if CONTROL else 2
    maker.start()
    odd.connect()
    time.sleep(2)
    got = said(odd.swap("100.9", resent=True))
    time.sleep(1)
    sold = odd.euros()["owed"]
    return (
        sold <= Decimal(100),
        "at most the position limit of 100",
        f"the swap got a {got}, and the maker has sold {sold} EUR",
    )


run(case)
