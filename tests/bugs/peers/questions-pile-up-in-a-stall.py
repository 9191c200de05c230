"""While a node's mirrors are paused, a neighbour with a bound of 20 and no money makes it keep any amount of memory.

The answers to an `Open` wait for a commit. The neighbour asks about as many unknown ids as it may, and dials again.
With --control it keeps its first connection.
"""

import os
import signal
import time
from contextlib import suppress

from neighbour import Member, limits
from operators import Network
from rawlink import resident_mib
from wire import CONTROL, run

DIALS, PAGES, IDS = 12, 31, 8192


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    node, odd = net.node("node", hub, "10000 USD"), Member(hub)
    node.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(10)})
    peer, ids = odd.link(node), [os.urandom(8) for _ in range(IDS)]
    page = [peer.open(ids, None, is_last=False)]
    before = resident_mib(node.process)
    for mirror in node.mirrors:
        mirror.send_signal(signal.SIGSTOP)
    for _ in range(DIALS):
        with suppress(OSError):
            peer.send(*page * PAGES)
        time.sleep(1.2)
        if not CONTROL:
            peer.close()
            peer = odd.link(node)
    grown = resident_mib(node.process) - before
    for mirror in node.mirrors:
        mirror.send_signal(signal.SIGCONT)
    return (
        grown < 128,
        "the answers that wait for one peer take under 128 MiB",
        f"{DIALS} times {PAGES * IDS} questions made the node grow by {grown} MiB",
    )


run(case)
