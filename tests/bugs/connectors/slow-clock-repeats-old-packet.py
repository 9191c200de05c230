"""A payer that comes back after 45 s with its clock 60 s behind has a Tallow STREAM receiver take its packet again.

This is `repeat-after-long-outage`, whose fix rests on the wall clock. Needs `cc`. With --control the clock is right.
"""

import signal
import time
from decimal import Decimal

from journal_rig import run
from operators import Clock, need
from wire import pay, told


def case(net, control):
    a, b = net.line(2)
    b.put("/v1/accounts/shop", {"method": "USD@york", "interledger": {"spsp": True}})
    details = b.api("POST", "/v1/accounts/shop/spsp")[1]
    order = {
        "key": "bill",
        "to": details["destination_account"],
        "shared_secret": details["shared_secret"],
        "sole_payer": True,
    }
    order |= {"amount": "5000", "packet": "5", "minimum": "4900", "timeout_s": 600}
    pay(a, order, 0)
    need("the payment to begin", lambda: b.balance("shop") > 0)
    b.process.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    need("a packet to be out", lambda: Decimal(a.lane(b)["flying_out"]["value"]), 1)
    a.stop()
    b.process.send_signal(signal.SIGCONT)
    time.sleep(45)
    Clock(a).set_ahead(0 if control else -60)
    a.start()
    need("the payment to end", lambda: pay(a, order, 1)["state"] != "pending", 60)
    end, took = pay(a, order, 0), b.balance("shop")
    return took != Decimal(end["delivered"]), f"expected the shop to have what is told; seen: {told(end)}, shop {took}"


run(case)
