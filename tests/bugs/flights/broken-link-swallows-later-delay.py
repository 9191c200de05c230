"""The link a-b breaks for a moment while b's flight is at c. Then c's commit takes 5 s, and c says so in time.

a took the break for a Delayed, but its Extended had no link to go on. It now ignores the real Delayed, so b gives up
at the first deadline, and pays c unpaid. With --control the link does not break.
With --away it is still down when c's Delayed comes.
"""

import signal
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from queue import Queue
from typing import ClassVar

from frame import run
from neighbour import Line, lane, limits
from operators import HOST, Network, await_departure, carries, link, need


class Breakable(Line):
    sockets: ClassVar[list[socket.socket]] = []

    def read(self, source: socket.socket, queue: Queue) -> None:
        self.sockets.append(source)
        super().read(source, queue)


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a, b, c = nodes = [net.node(name, hub, "10000 USD") for name in "abc"]
    for node, peer in ((a, b), (b, a)):
        address = f"{HOST}:{Breakable(net, peer.port, 0).port}"
        node.put(f"/v1/peers/{peer.name}", {"key": peer.key, "address": address, "lanes": limits(1000)})
    need("the link", lambda: carries(a, b) and carries(b, a))
    link(b, c, "1000 USD")
    need("the route", lambda: a.pay(c.address, "50").complete, 60)
    time.sleep(3)
    before = a.balance(), c.balance()
    for process in (c.process, *c.mirrors):
        process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        began, paying = time.monotonic(), pool.submit(a.pay, c.address, "20", 30)
        await_departure(nodes)
        if "--away" in sys.argv:
            a.process.send_signal(signal.SIGSTOP)
        for it in [] if control else list(Breakable.sockets):
            with suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)
        if "--away" in sys.argv:
            c.process.send_signal(signal.SIGCONT)
            time.sleep(0.7)
            a.process.send_signal(signal.SIGCONT)
        time.sleep(max(0, began + 1.5 - time.monotonic()))
        need("the link's return", lambda: a.peers()["b"]["up"] and b.peers()["a"]["up"], 1)
        c.process.send_signal(signal.SIGCONT)
        time.sleep(began + 6.5 - time.monotonic())
        for process in c.mirrors:
            process.send_signal(signal.SIGCONT)
        outcome = paying.result()
    time.sleep(2)
    loss = lane(b, "c")["loss"]
    return loss == 0, (
        f"expected the relay to lose nothing; saw a loss of {loss}, a payment that was {outcome}, "
        f"{before[0] - a.balance()} charged and {c.balance() - before[1]} credited"
    )


run(case)
