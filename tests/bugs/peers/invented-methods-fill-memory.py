"""One neighbour's announcements, well within the 32 MiB of the table, make a node two hops away hold 1 GiB and stall.

It invents 25,000 nodes, each with 128 methods that nobody else names. With --control all name the same 128.
"""

import itertools
import string
import threading
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from gossip import Table, announcement
from operators import need
from rawlink import Peer, add_neighbour, resident_mib
from wire import CONTROL, run


def case(net):
    near, far, payee = net.line(3)
    names = (f"{a}{b}@{c}{d}" for a, b, c, d in itertools.product(string.ascii_letters + string.digits, repeat=4))
    same = list(itertools.islice(names, 128))
    invented = [
        announcement(Ed25519PrivateKey.generate(), [], methods=same if CONTROL else list(itertools.islice(names, 128)))
        for _ in range(25_000)
    ]
    before, waits, peak, paid, end = resident_mib(far.process), [], [0], [], time.monotonic() + 40

    def watch():
        while time.monotonic() < end:
            began = time.monotonic()
            far.get("/v1/status")
            waits.append(time.monotonic() - began)
            peak.append(resident_mib(far.process))
            time.sleep(0.05)

    (watcher := threading.Thread(target=watch)).start()
    (table := Table(Peer(near, add_neighbour(near)))).add(*invented)
    need("the announcements to be read", table.is_read)
    while time.monotonic() < end:
        paid.append(far.pay(payee.address, "1"))
        table.add(announcement(Ed25519PrivateKey.generate(), []))
        time.sleep(0.5)
    watcher.join()
    return (
        max(peak) - before < 320 and max(waits) < 1,
        "the node grows by less than ten times the table's limit, and answers within a second",
        (
            f"{sum(map(len, invented)) >> 20} MiB of announcements took it from {before} to {max(peak)} MiB; the longest waits for status were "
            f"{[round(it, 2) for it in sorted(waits)[-5:]]} s; {sum(it.complete for it in paid)} of {len(paid)} payments were complete"
        ),
    )


run(case)
