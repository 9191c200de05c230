"""A hub loses a node's deposit of capital, and a payout of it whose payee was down. The payout is never made again.

It stays `paid`, and the payee never has it. The payer lists it as too much at the hub, whose operator withdraws it.
With --control the deposit is in the snapshot, and only the payout is lost.
"""

import time
from decimal import Decimal

from frame import run
from operators import need, within
from restores import has_hub, make_good, restore, save, start_accepting_loss


def case(net, control):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "1000 USD"), net.node("b", hub, "1000 USD")
    deposit = ["ledger", "deposit", a.invite, "500", "USD", "--key", "wire-1"]
    order = {"key": "bill", "amount": "400", "to": b.key, "memo": "main"}

    def state():
        return a.api("POST", "/v1/capital/USD@york/withdrawals", order)[1].get("state")

    if control:
        hub.must(*deposit)
    save(hub, "old")
    hub.start()
    hub.must(*deposit)
    b.stop()
    need("the payout", lambda: state() == "paid")
    time.sleep(1)
    restore(hub, "old")
    start_accepting_loss(hub)
    b.start()
    need("the nodes to rejoin", lambda: has_hub(a, b))
    time.sleep(2)
    hub.must(*deposit)
    make_good(hub, a, b)
    held = within(10, lambda: b.balance() == 1400)
    at_hub = [str(Decimal(node.get("/v1/books")[0]["at_hub"])) for node in (a, b)]
    return (
        held,
        f"expected 1400 for the payee's customer; saw {b.balance()}, the payout {state()}, and {at_hub} at the hub",
    )


run(case)
