"""After a clean `peer remove`, a node with no equity reports unbacked balances for good, which is a critical alert.

It owed the peer a part of a cent, as after any swap or forwarding fee. With --control it owed whole cents.
"""

import time
from decimal import Decimal

from firm import CONTROL, run


def case(net):
    a, b = net.line(2)
    assert a.pay(b.address, "10.01" if CONTROL else "10.005").complete
    print(a.must("peer", "remove", "b").last_line, "/", b.must("peer", "remove", "a").last_line)
    time.sleep(6)
    print(a.must("books").out)
    metrics = a.request("GET", "/metrics", None)[1].decode().splitlines()
    unbacked = next(Decimal(line.split()[-1]) for line in metrics if line.startswith("tallow_books_unbacked{"))
    return unbacked == 0, "tallow_books_unbacked 0", f"{unbacked}"


run(case)
