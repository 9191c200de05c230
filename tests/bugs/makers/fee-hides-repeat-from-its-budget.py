"""After a maker's crash, a neighbour still sells its customers' money at a dead price, with repeats that are never drawn from the budget.

The maker owns 100 EUR, and its customer has 10,000. The neighbour rejects a swap of its own of 80 USD, which leaves a ceiling of 100. After the crash it marks five new swaps
of 100.005 USD `resent`. Less the forwarding fee each is within the ceiling, so it is covered. With the fee it is not, so nothing is drawn, and the next is covered too.
With --control they are of 100.000.
"""

import signal
import time
from decimal import Decimal

from neighbour import said
from operators import Network, need
from swapper import Swapper, maker_with
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    maker, feed = maker_with(net, "100", "100", "10", ("1000", "1000"))
    odd = Swapper(net, maker)
    odd.counts = 0
    odd.connect()
    need("a first swap to be rejected", lambda: b"F99" in odd.swap("80"))
    time.sleep(0.5)
    maker.stop(signal.SIGKILL)
    feed.prices, odd.counts = '{"EUR": "1.04"}', 1
    maker.start()
    odd.connect()
    time.sleep(2)
    answers = []
    while len(answers) < 5 and "Reject" not in answers:
        answers.append(said(odd.swap("100" if CONTROL else "100.005", resent=True)))
    time.sleep(2.5)
    sold = odd.euros()["owed"]
    return (
        sold <= Decimal(100),
        "a maker that owns 100 EUR sells at most 100",
        f"the swaps got {answers}, and the maker has sold {sold} EUR while its feed says 1.04",
    )


run(case)
