"""Once a line's round trip has grown by over 125 ms, its link refuses most of a modest burst with T02, until it reconnects.

The delay goes from 5 to 100 ms each way, with no limit on bytes. A client then sends 300 packets of 400 bytes at once, every
second for 15 s. Only the last five bursts count. With --control the delay is 100 ms from the start.
"""

import threading
import time
from collections import Counter

from neighbour import Line, limits
from operators import HOST, carries, need
from wire import CONTROL, Btp, Client, Prepare, fulfill, outcome, plain, run


def case(net):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "10000 USD"), net.node("b", hub, "10000 USD")
    lines = [Line(net, peer.port, 0.1 if CONTROL else 0.005) for peer in (b, a)]
    for node, peer, line in zip((a, b), (b, a), lines):
        node.put(f"/v1/peers/{peer.name}", {"key": peer.key, "address": f"{HOST}:{line.port}", "lanes": limits(1000)})
    need("a payment", lambda: carries(a, b) and a.pay(b.address, "1").complete)
    sender, shop = Btp(Client(a, "amina", balance="1000")), Client(b, "shop")
    till = Btp(shop)
    threading.Thread(target=take, args=(till,), daemon=True).start()
    for line in lines:
        line.delay = 0.1
    ends = Counter()
    for burst in range(15):
        for number in range(300):
            packet = plain(shop.address, "0.01")
            packet.data += bytes(200)
            sender.ask(burst * 300 + number + 1, packet)
        answers = [outcome(sender.read(10)[2]) for _ in range(300)]
        ends.update(answers * (burst >= 10))
        time.sleep(0.7)
    return ends["Fulfill"] > 1400, "an idle line to carry the 1,500 packets", dict(ends)


def take(till):
    while (message := till.read(30))[0]:
        till.respond(message[1], fulfill(Prepare.decode(message[2]).data[:32]))


run(case)
