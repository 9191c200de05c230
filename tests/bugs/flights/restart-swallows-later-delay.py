"""On a-b-c-d, b restarts while the flight is at d. Then d's commit takes long, and d says so in time.

a and b wait the extra time, but b ignores a Delayed about a flight of its last run. So c gives up at the first
deadline, and pays d unpaid. With --control b does not restart. With --away it is down at c's first deadline.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from frame import run
from neighbour import lane
from operators import Network, await_departure, link, need

AWAY = "--away" in sys.argv


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a, b, _, d = nodes = [net.node(name, hub, "10000 USD") for name in "abcd"]
    for node, peer in pairwise(nodes):
        link(node, peer, "1000 USD")
    need("the route", lambda: a.pay(d.address, "50").complete, 60)
    time.sleep(3)
    for process in (d.process, *d.mirrors):
        process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        began, paying = time.monotonic(), pool.submit(a.pay, d.address, "20", 30)
        await_departure(nodes)
        if not control:
            b.stop()
        if not control and not AWAY:
            b.launch()
        time.sleep(max(0, began + 2 - time.monotonic()))
        d.process.send_signal(signal.SIGCONT)
        if not control and AWAY:
            time.sleep(max(0, began + 5.5 - time.monotonic()))
            b.launch()
        time.sleep(max(0, began + 7 - time.monotonic()))
        for process in d.mirrors:
            process.send_signal(signal.SIGCONT)
        outcome = paying.result()
    time.sleep(2)
    loss = sum(lane(node, peer.name)["loss"] for node, peer in pairwise(nodes))
    return loss == 0, f"expected no lane to lose; saw a loss of {loss}, and a payment that was {outcome}"


run(case)
