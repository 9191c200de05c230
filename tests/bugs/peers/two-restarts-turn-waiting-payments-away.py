"""Payments that wait out a receiver's outage get `busy` if its relay restarts while they drain.

The receiver is 0.3 s away. --control leaves out the relay's restart.
"""

import time

from distance import slow_proxy
from frame import run
from operators import HOST, Network, need
from surging import Stream, summary


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b, c, d = net.line(4, "1000000 USD", "100000 USD")
    for one, other in ((a, b), (b, a)):
        one.replace_address(f"{HOST}:{other.port}", slow_proxy(net, other.port, 0.15))
    a.restart()
    need("a payment", lambda: a.pay(d.address, "1").complete, 60)
    d.stop()
    stream = Stream(a, [d.address], "1", 50, timeout_s=60)
    time.sleep(6)
    stream.rate = 0
    d.launch()
    need("the first to arrive", lambda: stream.ended, 40)
    if not control:
        c.stop()
        time.sleep(1)
        c.start()
    need("every answer", lambda: not stream.open, 90)
    ends, times = summary([stream])
    return ends["complete"] == stream.count, (
        f"expected {stream.count} payments with 60 s each to arrive; "
        f"saw {dict(ends)} within {times[-1]:.0f} s {stream.examples}"
    )


run(case)
