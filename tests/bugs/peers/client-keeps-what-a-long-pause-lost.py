"""An ILP client is not charged for a packet that it fulfils at another node while its own is paused for 20 s.

The packet has expired when the Fulfill is read. With --control the pause is half a second.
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
    node.process.send_signal(signal.SIGSTOP)
    inward.respond(number, fulfill(Prepare.decode(packet).data))
    time.sleep(0.5 if CONTROL else 20)
    node.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    total = here.balance() + there.balance()
    return total <= 100, "a client that paid in 100 has no more than 100", f"it has {total}"


run(case)
