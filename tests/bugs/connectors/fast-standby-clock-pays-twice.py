"""An outside receiver is paid twice after a takeover by a standby whose clock is 20 s ahead.

a -> b -> c -> a connector, behind which a packet takes 5 s to reach a STREAM receiver that keeps a total and honours
expiries. a's primary is killed with the payment's one packet out. Needs `cc`.
With --control the standby's clock is right.
"""

import threading
import time
from decimal import Decimal

from journal_rig import Site, run
from operators import Clock, link, need
from wire import Client, Receiver, pay, told


def case(net, control):
    b, c = net.line(2)
    site = Site(net, net.main_hub, name="payer", standbys=1)
    standby = site.standbys[0]
    standby.name = "standby"
    Clock(standby).set_ahead(0 if control else 20)
    site.start()
    net.main_hub.deposit(site.node, "10000 USD")
    link(site.node, b, "1000 USD")
    receiver, is_out = Receiver(), threading.Event()

    def carry(prepare):
        if prepare.amount and not is_out.is_set():
            is_out.set()
            time.sleep(5)
        return receiver.answer(prepare)

    wallet = Client(c, "wallet", carry)
    need("a route", lambda: site.node.quote(c.address, "1"))
    order = {"key": "bill", "amount": "50", "minimum": "49", "timeout_s": 120}
    pay(site.node, order | receiver.details(f"{wallet.address}.bruno"), 0)
    need("the packet to reach the connector", is_out.is_set)
    site.primary.kill()
    need("a takeover", standby.is_ready)
    time.sleep(6)

    def payment():
        return standby.api("GET", "/v1/accounts/main/payments/bill")[1]

    need("the payment to end", lambda: payment()["state"] != "pending", 60)
    seen = f"{told(payment())}, and the receiver took {receiver.received():f} in {len(receiver.taken)} packet(s)"
    return receiver.received() != Decimal(payment()["delivered"]), f"expected one packet; seen: {seen}"


run(case)
