"""At each pause of a node, a sender has another of its ILP clients take packets for nothing. The sender's lane has a bound of 30.

With --local the sender is an account of that node with a balance of 10, and the client stays the same. With --control there is no pause.
"""

import signal
import sys
import time
from queue import Queue

from operators import Network, need
from wire import CONTROL, Btp, Client, Prepare, fulfill, plain, run

PAUSES = 7
IS_LOCAL = "--local" in sys.argv


def case(net: Network) -> tuple[bool, str, str]:
    first, last = net.line(2, hold="20 USD")
    sender = Btp(Client(last if IS_LOCAL else first, "odd", balance="10" if IS_LOCAL and not CONTROL else "60"))
    given: Queue[Prepare] = Queue()

    def take(prepare: Prepare) -> bytes:
        given.put(prepare)
        time.sleep(0.7)
        return fulfill(prepare.data)

    shops = [Client(last, f"shop{n}", take) for n in range(1 if IS_LOCAL else PAUSES)]
    for pause in range(PAUSES):
        need("the link", lambda: first.pay(last.address, "0.01").complete)
        for number in range(4):
            sender.ask(number, plain(shops[pause % len(shops)].address, "2", 3.5))
        time.sleep(0.5)
        if not CONTROL:
            last.process.send_signal(signal.SIGSTOP)
        time.sleep(3.5)
        last.process.send_signal(signal.SIGCONT)
        time.sleep(0.5)
    taken = 2 * given.qsize()
    short, most = taken - sum(shop.balance() for shop in shops), 10 if IS_LOCAL else 30
    return short <= most, f"the clients to be short of at most {most}", f"they took {taken}, and are short of {short}"


run(case)
