"""A relay's machine reboots while its hub is away. The hub comes back during a burst that fills the relay's line to c.

The relay then asks c about all its flights, also those that still wait for room in the line. c denies them, and then
gets and takes them. All are honest. With --control the hub comes back before the burst.
"""

import os
import signal
import time
from collections import Counter
from hashlib import sha256

from frame import run
from neighbour import lane, limits, link_over_line, units
from operators import Network, need
from wire import Btp, Client, Prepare, fulfill, outcome

COUNT, EACH, DATA = 100, 10, 2000


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a, b, c = (net.node(name, hub, "100000 USD") for name in "abc")
    link_over_line(net, a, b, limits(10000), 0)
    link_over_line(net, b, c, limits(10000), 0.15)
    payer = Client(a, "payer", balance=str(COUNT * EACH))
    payee = Client(c, "payee", lambda prepare: fulfill(prepare.data[:32]))
    need("the route", lambda: a.pay(c.address, "3000").complete, 60)
    time.sleep(2)
    hub.process.send_signal(signal.SIGSTOP)
    b.stop()
    b.stop_mirrors()
    b.launch()
    need("the route without the hub", lambda: a.pay(c.address, "1").complete, 60)
    if control:
        hub.process.send_signal(signal.SIGCONT)
        time.sleep(2)
    out = Btp(payer)
    for number in range(COUNT):
        data = os.urandom(DATA)
        out.ask(number, Prepare(units(EACH), time.time() + 12, sha256(data[:32]).digest(), payee.address, data))
    time.sleep(0.12)
    hub.process.send_signal(signal.SIGCONT)
    told = Counter(outcome(out.read(15)[2]) for _ in range(COUNT))
    time.sleep(8)
    spent, got = COUNT * EACH - payer.balance(), payee.balance()
    return got <= spent, (
        f"expected the payee to get no more than its payer spent; saw {got} for {spent}, the answers {dict(told)}, "
        f"and a loss of {lane(b, 'c')['loss']} on the relay's lane to its honest peer"
    )


run(case)
