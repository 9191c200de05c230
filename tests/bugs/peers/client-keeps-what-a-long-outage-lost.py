"""An ILP client is not charged for a packet that it fulfils at another node while its own is down for 45 s.

By then the next hop has dropped the Fulfill, so the question after the restart finds nothing. With --control the node is back at once.
"""

import signal
import time

from operators import Network, need
from wire import CONTROL, Btp, Client, Prepare, fulfill, plain, run


def case(net: Network) -> tuple[bool, str, str]:
    node, other = net.line(2)
    here, there = Client(node, "odd", balance="100"), Client(other, "odd")
    need("the route", lambda: node.pay(other.address, "1").complete)
    inward, outward = Btp(there), Btp(here)
    outward.ask(1, plain(there.address, "100"))
    _, number, packet = inward.read(5)
    node.stop(signal.SIGKILL)
    inward.respond(number, fulfill(Prepare.decode(packet).data))
    time.sleep(0.5 if CONTROL else 45)
    node.start()
    time.sleep(17)
    has = here.balance() + there.balance()
    return has <= 100, "a client that paid in 100 has no more than 100", f"it has {has}"


run(case)
