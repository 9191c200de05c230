"""An ILP client is not charged for a packet that it fulfils at another node while its own is down for 45 s.

By then the next hop has dropped the Fulfill, so the question after the restart finds nothing. Nor is it charged
if the next hop hangs for 20 s after the restart, since the question expires. With --control the node is back at once, and nothing hangs.
"""

import signal
import time

from operators import Network, need
from wire import CONTROL, Btp, Client, Prepare, fulfill, plain, run


def case(net: Network) -> tuple[bool, str, str]:
    node, other = net.line(2)
    here, there = Client(node, "odd", balance="200"), Client(other, "odd")
    need("the route", lambda: node.pay(other.address, "1").complete)
    inward, totals = Btp(there), []
    for outage, hang in [(0.5, 0)] if CONTROL else [(45, 0), (0.5, 20)]:
        outward = Btp(here)
        outward.ask(1, plain(there.address, "100"))
        _, number, packet = inward.read(5)
        node.stop(signal.SIGKILL)
        inward.respond(number, fulfill(Prepare.decode(packet).data))
        time.sleep(outage)
        other.process.send_signal(signal.SIGSTOP if hang else signal.SIGCONT)
        node.start()
        time.sleep(hang)
        other.process.send_signal(signal.SIGCONT)
        time.sleep(17)
        totals.append(here.balance() + there.balance())
        inward = Btp(there)
    has = " and then ".join(map(str, totals))
    return max(totals) <= 200, "a client that paid in 200 has no more than 200", f"it has {has}"


run(case)
