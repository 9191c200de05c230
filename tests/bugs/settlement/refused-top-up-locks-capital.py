"""A top-up that the hub refused takes its share of the capital for good, even after the peer is removed.

Node a has a capital of 1,000 and adds a peer that has no account at the hub yet. Nothing is ever paid into that hold.
The peer is removed, and a links to b. With --control the first peer is never added.
"""

import time
from decimal import Decimal

from journal_rig import run
from operators import Node, within


def case(net, control):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "10000 USD"), net.node("b", hub, "10000 USD")
    a.must("capital", "USD", "--set", "1000")
    if not control:
        new = Node(net, "new", "init", "new", "--hub", hub.invite, "--asset", "USD")
        new.start()
        a.add_peer(new, "2000 USD")
        new.add_peer(a, "2000 USD")
        time.sleep(20)
        print("lane to the peer with no account:", a.lane(new)["counters"])
        a.must("peer", "remove", "new")
        new.must("peer", "remove", "a")
    a.add_peer(b, "2000 USD")
    b.add_peer(a, "2000 USD")
    a.restart()
    within(30, lambda: Decimal(a.lane(b)["sendable"]) >= 999)
    credit = Decimal(a.lane(b)["sendable"])
    print(a.run("capital").out + a.run("books").out)
    paid = a.pay(b.address, "1")
    return (
        credit < 999,
        f"expected b's lane to get the capital of 1000; seen: {credit} after a restart, and a payment of 1: {paid}",
    )


run(case)
