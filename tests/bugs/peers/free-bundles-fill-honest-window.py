"""A neighbour with no money shuts the link between two honest nodes to everybody else, by keeping its window full of worthless bundles.

a - b - c, and the line from b to c carries 8 Mbit/s, 20 ms each way. The neighbour, a peer of b with a hold of 1, offers b some tens of times that
in bundles of nothing for c. With --control it offers half of it.
"""

import os
import threading
import time

from neighbour import USD, Member, limits, link_over_line
from operators import link, need
from wire import CONTROL, run


def case(net):
    net.main_hub = hub = net.hub("york", "USD:2")
    payer, relay, payee = (net.node(name, hub, "10000 USD") for name in "abc")
    link(payer, relay, "1000 USD")
    link_over_line(net, relay, payee, limits(1000, 500), 0.02, 1_000_000)
    need("the route", lambda: payer.pay(payee.address, "10").complete)
    odd = Member(hub, money="1")
    relay.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1)})
    peer, ended = odd.link(relay), threading.Event()
    net.cleanup.callback(ended.set)

    def flood():
        due, junk = time.monotonic(), [(0, os.urandom(8000), b"")]
        try:
            while not ended.is_set():
                peer.send(peer.prepare(USD, [(payee.key, USD)], "g.nowhere", junk))
                due += 0.016 if CONTROL else 0.0001
                time.sleep(max(0, due - time.monotonic()))
        except OSError:
            pass

    threading.Thread(target=flood, daemon=True).start()
    time.sleep(3)
    paid = [sender.pay(payee.address, "10", 5) for sender in (payer, relay) for _ in range(8)]
    complete = sum(it.complete for it in paid)
    return (
        complete >= 15,
        "others' payments across the line are complete",
        f"{complete} of 16 are; the slowest: {max(paid, key=lambda it: it.seconds)}",
    )


run(case)
