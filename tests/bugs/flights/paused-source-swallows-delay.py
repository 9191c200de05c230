"""On a-b-c-d, b is paused for 5.7 s while d's commit takes 7 s. Its connections stay open, and it passes no Delayed on.

The bug: c gives up at its first deadline, and pays d unpaid. With --control b is not paused. With --kill it is killed
for the same time instead, and with --sender a is paused in its place. With --last it is c.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from frame import run
from neighbour import lane
from operators import Network, await_departure, need

KILL = "--kill" in sys.argv


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b, c, d = nodes = net.line(4)
    away = a if "--sender" in sys.argv else c if "--last" in sys.argv else b
    need("the route", lambda: a.pay(d.address, "50").complete, 60)
    time.sleep(3)
    for process in d.mirrors:
        process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        d.process.send_signal(signal.SIGSTOP)
        began, before = time.monotonic(), (a.balance(),)
        pool.submit(a.pay, d.address, "20", 30)
        await_departure(nodes)
        if not control:
            away.stop() if KILL else away.process.send_signal(signal.SIGSTOP)
        d.process.send_signal(signal.SIGCONT)
        time.sleep(max(0, began + 5.7 - time.monotonic()))
        if not control:
            away.launch() if KILL else away.process.send_signal(signal.SIGCONT)
        time.sleep(max(0, began + 7 - time.monotonic()))
        for process in d.mirrors:
            process.send_signal(signal.SIGCONT)
    time.sleep(4)
    losses = [lane(node, peer.name)["loss"] for node, peer in pairwise(nodes)]
    seen = ", ".join(f"{node.name} {loss}" for node, loss in zip(nodes, losses))
    return not any(losses), f"expected no loss; saw {seen}, with {before[0] - a.balance()} charged"


run(case)
