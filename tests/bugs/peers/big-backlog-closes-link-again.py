"""A link with over 8 MiB of unanswered bundles closes again at each reconnection, until they expire.

On default limits, two ILP clients of a, one in each of two lanes, each have 200 packets of 32,000 bytes out to slow
clients of b. b is restarted, and a customer then pays 1 USD over the link. With --control the packets have 1,000 bytes.
"""

import os
import threading
import time

from operators import link, need
from wire import CONTROL, Btp, Client, plain, run


def case(net):
    hub = net.hub("york", "USD:2", "KES:2")
    a, b = (net.node(name, hub, "5000 USD", "5000 KES") for name in "ab")
    link(a, b, "1000 USD@york")
    link(a, b, "1000 KES@york")
    need("both lanes", lambda: [float(lane["sendable"]) > 0 for lane in a.peers()["b"]["lanes"]] == [True] * 2)
    need("a route", lambda: a.quote(b.address, "1"))
    time.sleep(1)
    ends = []
    for asset in ("USD", "KES"):
        terms = {"method": f"{asset}@york"}
        shop, sender = Client(b, f"shop-{asset}", **terms), Client(a, f"sender-{asset}", balance="10", **terms)
        slow = Btp(shop)
        threading.Thread(target=lambda slow=slow: all(iter(lambda: slow.read(20)[0], None)), daemon=True).start()
        ends.append((Btp(sender), shop))
    for request in range(1, 201):
        for sender, shop in ends:
            packet = plain(shop.address, "0.01")
            packet.data = os.urandom(1000 if CONTROL else 32000)
            sender.ask(request, packet)
        time.sleep(0.003)
    time.sleep(0.3)
    print("in flight:", [lane["flying_out"] for lane in a.peers()["b"]["lanes"]])
    said = len(a.log.read_text())
    b.restart()
    paid = a.pay(b.address, "1", timeout_s=25)
    log = a.log.read_text()[said:]
    print("\n".join(log.splitlines()[:6]))
    closings = log.count("bytes are waiting to be sent")
    return (
        paid.complete and paid.seconds < 4,
        "the payment within a second or two",
        f"{paid}; {closings} closings for the backlog in a's log",
    )


run(case)
