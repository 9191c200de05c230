"""A payout whose answer the payer missed is lost with the hub's data. After accept_loss it is sent and credited again.

With --control the payer hears the answer before the hub's data is lost.
"""

import signal
import subprocess
import time

from operators import Network, need
from restores import has_hub, restore, save, start_accepting_loss
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "1000 USD"), net.node("b", hub, "1000 USD")
    save(hub, "old")
    hub.start()
    hub.deposit(b, "1 USD")  # Its wait for the nodes is over.
    need("the hub", lambda: has_hub(a))
    time.sleep(2)
    hub.process.send_signal(signal.SIGSTOP)
    order = [net.binary, "payout", b.key, "400", "USD", "--memo", "main", "--config", a.config]
    command = subprocess.Popen(order, env=net.environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    net.cleanup.callback(command.kill)
    need("the payout", lambda: a.balance() == 600)

    def is_paid_in_turn() -> bool:
        """The payer and the hub run in turns, so the payer is paused when the hub pays."""
        for waiting, going in ((hub, a), (a, hub)):
            waiting.process.send_signal(signal.SIGSTOP)
            going.process.send_signal(signal.SIGCONT)
            time.sleep(0.4)
        return b.balance() == 1401

    need("the payee's credit", is_paid_in_turn)
    if CONTROL:
        a.process.send_signal(signal.SIGCONT)
    time.sleep(1)
    a.stop()
    restore(hub, "old")
    start_accepting_loss(hub)
    a.start()
    need("the nodes to rejoin", lambda: has_hub(a, b))
    time.sleep(3)
    seen = [a.balance(), b.balance()]
    return seen == [600, 1401], "600 and 1401 after one payout of 400", f"{seen[0]} and {seen[1]}"


run(case)
