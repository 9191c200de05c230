"""A neighbour keeps the doubts on an honest next hop's lane from ever being judged, so an honest peer is never cleared.

Default limits, line a, b, c, all honest. `odd` is a neighbour of b only. Five times a second it pays c a millionth, and repeats Forget and the same
Prepare while b commits the Fulfill. c answers the copy with the F00 for a replay, which b ignores, so the copy expires and c's trial starts again.
Meanwhile c hangs and is restarted once while a pays it 400, which loses nothing. With --control odd pays its millionths without the copies.
"""

import os
import signal
import threading
import time
from decimal import Decimal

from neighbour import FUND, USD, Member, lane, limits, payment, secret_with
from operators import Network, carries, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    a, b, c = net.line(3)
    odd = Member(net.main_hub, money="1")
    b.put("/v1/peers/odd", {"key": odd.key, "lanes": limits(1)})
    odd.order(FUND, b, 1)
    into = odd.link(b)
    need("credit", lambda: lane(b, "odd")["receivable"] == 1)
    agreed, ended = secret_with(into, c), threading.Event()

    def poke() -> None:
        while not ended.wait(0.1):
            id, (to, parts) = os.urandom(8), payment(into, agreed, c.address, "0.000001")
            prepare = into.prepare(USD, [(c.key, USD)], to, parts, 2, id)
            into.send(prepare)
            until = time.monotonic() + 0.1
            while not CONTROL and into.answers.empty() and time.monotonic() < until:
                into.send(b"\5\1" + id, prepare)
            time.sleep(0.1)
            while not into.answers.empty():
                into.answers.get()

    thread = threading.Thread(target=poke, daemon=True)
    thread.start()
    net.cleanup.callback(ended.set)
    need("a payment", lambda: a.pay(c.address, "1").complete)
    time.sleep(3)
    c.process.send_signal(signal.SIGSTOP)
    a.pay(c.address, "400", 2)
    need("a doubt", lambda: b.lane(a)["charges"], 0)
    c.restart()
    need("the link", lambda: carries(b, c))
    time.sleep(40)
    paid, shown = a.pay(c.address, "200", 10), b.lane(a)
    doubt = sum(Decimal(it["in_doubt"]) for it in shown["charges"])
    return (
        paid.complete and doubt == 0,
        "40 s after c's start nothing of a's is in doubt, and a pays c",
        f"{doubt} in doubt, with a loss of {lane(b, 'c')['loss']} on c's lane; b funds {shown['sendable']} of a's hold of 1000; a to c: {paid}; odd has paid {lane(b, 'odd')['earned']}",
    )


run(case)
