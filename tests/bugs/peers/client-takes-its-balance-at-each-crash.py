"""An ILP client with no overdraft takes its whole balance from its node at each crash of that node, and keeps the balance.

It keeps 400 in flight to its own account at an honest peer, and fulfils once its node is down. The peer counts that and captures it.
The node has journalled nothing of the packets, so it charges nobody, and the loss shows on the honest lane. With --control the client
fulfils before the crash.
"""

import signal
import time

from neighbour import lane
from operators import Network, need
from wire import CONTROL, Btp, Client, Prepare, fulfill, plain, run


def case(net: Network) -> tuple[bool, str, str]:
    node, honest = net.line(2)
    sender, receiver = Client(node, "odd", balance="400"), Client(honest, "odd")
    inward, stops = Btp(receiver), []
    for how in [signal.SIGKILL] * (1 if CONTROL else 2):
        need("the route", lambda: node.pay(honest.address, "1").complete)
        time.sleep(3)
        outward = Btp(sender)
        for number in range(4):
            outward.ask(number, plain(receiver.address, "100"))
        held = [inward.read(5) for _ in range(4 if sender.balance() else 0)]
        if not CONTROL:
            node.stop(how)
        for _, number, packet in held:
            inward.respond(number, fulfill(Prepare.decode(packet).data))
        time.sleep(0.5)
        if CONTROL:
            node.stop(how)
        node.start()
        stops.append(f"after a crash it has {sender.balance()} + {receiver.balance()}")
        inward = Btp(receiver)
    time.sleep(22)
    return (
        sender.balance() + receiver.balance() <= 400,
        "a client that paid in 400 has no more than 400",
        f"{'; '.join(stops)}; in the end {sender.balance()} + {receiver.balance()}, and the honest lane shows a loss of {lane(node, honest.name)['loss']}",
    )


run(case)
