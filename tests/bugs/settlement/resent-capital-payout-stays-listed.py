"""A payee reads a payout with no memo under the last release, and is upgraded. The hub loses it, and the payer sends it again.

The payee goes on listing it, and the hub's operator, as recovery.md says, makes it good: it is paid twice.
With --control the payee runs this release from the start.
"""

import time
from decimal import Decimal

from frame import run
from operators import need
from restores import has_hub, make_good, node_of_last_release, restore, save, start_accepting_loss, upgrade


def case(net, control):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "1000 USD"), node_of_last_release(hub, "b", "100 USD", control)
    save(hub, "old")
    hub.start()
    need("the hub", lambda: has_hub(a, b))
    order = {"key": "bill", "amount": "400", "to": b.key}
    need("the payout", lambda: a.api("POST", "/v1/accounts/main/payouts", order)[1].get("state") == "paid")
    time.sleep(3)
    upgrade(b)
    restore(hub, "old")
    start_accepting_loss(hub)
    need("the payout to come again", lambda: has_hub(a, b) and Decimal(b.get("/v1/books")[0]["at_hub"]) == 500)
    time.sleep(3)
    left = b.get("/v1/status")["hub_accounts"][0]["to_make_good"]
    make_good(hub, a, b)
    time.sleep(2)
    at_hub = sum(Decimal(node.get("/v1/books")[0]["at_hub"]) for node in (a, b))
    return at_hub == 1100, f"expected nothing listed, and 1100 at the hub; saw {left} listed, and then {at_hub}"


run(case)
