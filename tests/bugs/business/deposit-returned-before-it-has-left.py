"""A held hub deposit reads `returned`, and leaves the list of reviews, while the hub is down and nothing has gone back.

With --control the hub is up.
"""

import time

from firm import CONTROL, must, open_account, run
from operators import need


def case(net):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "1 USD"), net.node("b", hub, "500 USD")
    open_account(a, "shop")
    a.put("/v1/accounts/shop/screening", {"screened": True})
    must(b, "POST", "/v1/accounts/main/payouts", {"key": "k", "amount": "500", "to": a.key, "memo": "shop"})
    need("the deposit to be held", lambda: a.balance("shop", field="held") == 500)
    reviews = lambda: a.get("/v1/reviews")["reviews"]
    id = reviews()[0]["id"]
    if not CONTROL:
        hub.stop()
    done = a.run("review", "return", id, "--account", "shop")
    state = must(a, "POST", f"/v1/accounts/shop/reviews/{id}/return")["state"]
    time.sleep(3)
    seen = f"{state!r}, exit {done.code}, {len(reviews())} reviews listed, and the sender has {b.balance()}"
    return state != "returned" or b.balance() == 500, "`returning` until the money is back", seen


run(case)
