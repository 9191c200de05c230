"""Nobody collects a covered remittance, and its bureau returns it after two days.

In the control it is returned after two hours.
"""

import time

from frame import run
from operators import Clock, Network, need
from remitting import Remitting


def case(net: Network, control: bool) -> tuple[bool, str]:
    it = Remitting(net)
    clocks = []
    for each in (net.hubs[0], it.way.maker, it.sender, it.receiver):
        clocks.append(Clock(each))
        each.restart()
    it.way.feed.clock = clocks[1]
    need("a price", lambda: it.way.quote("1"))
    payment = it.send("k", "20")
    for clock in clocks:
        clock.set_ahead(2 * (3600 if control else 86400))
    it.sender.restart()  # So that no timer of its last run counts.
    time.sleep(2)
    need("a price", lambda: it.way.quote("1"))
    covered = it.read("k").get("covered")
    need("the return", lambda: it.clerk(payment, "returned", reason="not collected") < 300, 0)
    back = it.once_back("k")["return"]["restored"]
    return not covered or back == "20.00", f"it read covered: {covered}, and {back} of 20.00 came back"


run(case)
