"""A relay that restarts at once with its clock 20 s ahead does not know a listed bundle's repeat, has no room for it, and loses it.

All are honest, with default limits, and the hub is up. With --control the clock is right.
"""

import signal
import time
from decimal import Decimal

from operators import Clock, Network, await_departure, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    a, b, c = net.line(3)
    clock = Clock(b)
    need("a payment", lambda: a.pay(c.address, "1").complete)
    time.sleep(16)  # After which a releases what it is asked for.
    c.process.send_signal(signal.SIGSTOP)
    order = {"key": "rent", "to": c.address, "amount": "400", "minimum": "390", "mode": "whole", "timeout_s": 60}
    a.api("POST", "/v1/accounts/main/payments?wait_s=0", order)
    await_departure([a, b, c], 3, above=390)
    time.sleep(0.2)
    b.stop()
    c.process.send_signal(signal.SIGCONT)
    clock.set_ahead(0 if CONTROL else 20)
    b.start()
    time.sleep(23)
    lost = Decimal(c.lane(b)["counters"]["earned"]) - Decimal(b.lane(c)["counters"]["owed"])
    return (
        lost == 0,
        "a restart within a second loses nothing",
        f"b lost {lost}; the payment is {a.get('/v1/accounts/main/payments/rent')['state']}; b shows a loss of {b.lane(a)['loss']} on a's lane",
    )


run(case)
