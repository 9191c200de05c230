"""An ILP client is not charged for a packet that was fulfilled while its node had no mirror, if the node is then restarted.

The node counts the Fulfill in memory and cannot commit it. It stays linked, so the next hop drops its copy after 20 to
40 s, and the question after the restart finds nothing. With --control the mirrors are away for only 3 s.
It takes 85 s: the next hop sweeps every 20 s.
"""

import signal
import threading
import time
from functools import partial

from operators import Network, need, within
from wire import CONTROL, Btp, Client, Prepare, fulfill, plain, run


def case(net: Network) -> tuple[bool, str, str]:
    node, other = net.line(2)
    here, there = Client(node, "odd", balance="200"), Client(other, "odd")
    need("the route", lambda: node.pay(other.address, "1").complete)
    inward, outward = Btp(there), Btp(here)
    outward.ask(1, plain(there.address, "100"))
    _, number, packet = inward.read(5)
    node.stop_mirrors()
    for n in range(20):  # Other work. After 8 batches the node writes no more, even to its own disk.
        work = partial(node.api, "POST", "/v1/accounts/main/credits", {"key": f"other-{n}", "amount": "1"})
        threading.Thread(target=within, args=(0, work), daemon=True).start()
        time.sleep(0.03)
    inward.respond(number, fulfill(Prepare.decode(packet).data))
    need("the receiver's money", lambda: there.balance() == 100)
    time.sleep(3 if CONTROL else 65)
    node.stop(signal.SIGTERM)
    node.start()  # With its mirrors.
    need("the question's answer", lambda: node.balance("odd", field="reserved") == 0)
    total = here.balance() + there.balance()
    lost = lambda: float(other.lane(node)["counters"]["earned"]) - float(node.lane(other)["counters"]["owed"])
    return (
        total <= 200,
        "a client that paid in 200 has no more than 200",
        f"it has {total}, and the lane's drift is {lost():g}",
    )


run(case)
