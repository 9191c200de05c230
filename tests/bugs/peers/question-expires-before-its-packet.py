"""A relay gives up a question after 1.5 s, though the packet is still alive at the next hop. So the client is not charged.

a - b - c. A client of a has a packet of 100 with a client of c, when a and b are killed and back within a second.
The packet is fulfilled 3 s later, with about 10 s of its life left. With --control only a is killed.
"""

import time
from decimal import Decimal

from operators import Network, need
from wire import CONTROL, Btp, Client, Prepare, fulfill, plain, run


def case(net: Network) -> tuple[bool, str, str]:
    a, b, c = net.line(3)
    here, there = Client(a, "odd", balance="200"), Client(c, "odd")
    need("the route", lambda: a.pay(c.address, "1").complete)
    inward, outward = Btp(there), Btp(here)
    outward.ask(1, plain(there.address, "100"))
    _, number, packet = inward.read(5)
    down, began = [a] if CONTROL else [b, a], time.time()
    for node in down:
        node.stop()
    for node in down:
        node.start()
    outage = time.time() - began
    time.sleep(3)
    prepare = Prepare.decode(packet)
    left = prepare.expiry - time.time()
    inward.respond(number, fulfill(prepare.data))
    need("the receiver's money", lambda: there.balance() > 0)
    need("the question's answer", lambda: a.balance("odd", field="reserved") == 0)
    time.sleep(1)
    total = here.balance() + there.balance()
    lost = Decimal(c.lane(b)["counters"]["earned"]) - Decimal(b.lane(c)["counters"]["owed"])
    saw = f"it has {total}, and the relay lost {lost}, after an outage of {outage:.1f} s and a Fulfill {left:.1f} s before the expiry"
    return total <= 200 and lost == 0, "a client that paid in 200 has no more than 200", saw


run(case)
