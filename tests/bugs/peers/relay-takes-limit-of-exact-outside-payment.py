"""A relay with no announced fee keeps 490 of a payment that is to deliver 10 USD to a Tallow account's SPSP details, with a limit of 500 USD.

All is in USD, the receiver is an honest Tallow node, no connector is on the way, and the payer's node quotes 10. The relay passes on
a fiftieth of each packet, the probe included, and the sender takes that for the rate. With --control the relay passes all on.
"""

import time
from decimal import Decimal

from gossip import relay
from neighbour import lane, take_over
from operators import need
from wire import CONTROL, pay, run, told


def case(net):
    payer, middle, shop = net.line(3, hold="10000 USD", money="100000 USD")
    _status, details = shop.api("POST", "/v1/accounts/main/spsp")
    quoted = payer.get(f"/v1/accounts/main/quote?to={shop.address}&deliver=10")["amount"]
    _odd, up, down = take_over(net, middle, payer, shop)
    need("the relay's lanes", lambda: lane(payer, middle.name)["sendable"] and lane(shop, middle.name)["receivable"])
    relay(up, down, 1 if CONTROL else Decimal("0.0202"))
    time.sleep(1)
    to = {"to": details["destination_account"], "shared_secret": details["shared_secret"]}
    paid = pay(payer, {"key": "k", "amount": "500", "deliver": "10"} | to, 40)
    return (
        Decimal(paid["sent"]) <= Decimal("10.25"),
        f"no more than 2% over the quote of {quoted} is charged",
        (
            f"{told(paid)}; the shop got {shop.balance() - 100000}; the relay was paid {lane(payer, middle.name)['owed']} "
            f"and paid {lane(shop, middle.name)['earned']}"
        ),
    )


run(case)
