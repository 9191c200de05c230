"""A restart with the clock ahead ends a payment before its timeout. Its result must be true, and final.

A payment of 300 with `timeout_s` 600 has delivered 150 and waits for room. Its node restarts at once with the clock an hour ahead,
and then the room comes. Needs `cc`. With --strict it must complete. With --control the clock is right.
"""

import sys
import time
from decimal import Decimal

from journal_rig import run
from operators import Clock, Network, need, within
from wire import pay, told


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    shop = {"method": "USD@york", "interledger": {"spsp": True}}
    b.put("/v1/accounts/shop", shop | {"ceiling": "150"})
    details = b.api("POST", "/v1/accounts/shop/spsp")[1]
    order = {"key": "rent", "to": details["destination_account"], "shared_secret": details["shared_secret"]}
    order |= {"amount": "300", "minimum": "290", "mode": "auto", "timeout_s": 600}
    before = a.balance()
    pay(a, order, 0)
    need("the payment to begin", lambda: b.balance("shop") > 0)
    time.sleep(3)
    Clock(a).set_ahead(0 if control else 3600)
    a.restart()
    b.put("/v1/accounts/shop", shop)
    within(40, lambda: pay(a, order, 1)["state"] != "pending")
    end = pay(a, order, 0)
    time.sleep(3)
    moved = [before - a.balance(), b.balance("shop"), a.balance(field="reserved")]
    is_true = moved == [Decimal(end["sent"]), Decimal(end["delivered"]), 0] and pay(a, order, 0) == end
    states = ["complete"] if control or "--strict" in sys.argv else ["complete", "partial"]
    seen = f"{told(end)}; charged, arrived and reserved are {', '.join(map(str, moved))}"
    return not is_true or end[
        "state"
    ] not in states, f"expected {' or '.join(states)}, with what really moved; seen: {seen}"


run(case)
