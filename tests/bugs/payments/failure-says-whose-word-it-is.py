"""A failure has no cause that a program can read, and does not say who gave it.

With --earlier the relay runs the release 0.5, which passes on only a Reject's words. With --control only codes are read.
"""

import sys

from firm import CONTROL, call, open_account, pay, run
from operators import Network, link, need
from programs import FIFTH_RELEASE


def case(net: Network) -> tuple[bool, str, str]:
    hub, own = net.hub("york", "USD:2"), net.binary
    a, c = (net.node(name, hub, "10000 USD") for name in "ac")
    net.binary = FIFTH_RELEASE if "--earlier" in sys.argv else own
    b = net.node("b", hub, "10000 USD")
    link(a, b, "1000 USD")
    link(b, c, "1000 USD")
    net.binary = own
    need("a payment", lambda: a.pay(c.address, "1").complete)
    full, _ = open_account(c, "full", ceiling="1")
    nobody, receiver = c.address.replace(".main", ".nobody"), c.get("/v1/status")["id"]
    orders = {
        ("F07", "no_such_account", "receiver", receiver): (nobody, {}),
        ("T04", "receiver_full", "receiver", receiver): (full, {}),
        ("F04", "under_minimum", "own_node", None): (c.address, {"minimum": "6"}),
    }
    fields = ["code"] if CONTROL else ["code", "cause", "given_by", "refused_by"]
    for key, (to, terms) in enumerate(orders.values()):
        pay(a, "main", str(key), to, "5", timeout_s=3, **terms)
    quote = call(a, "GET", f"/v1/accounts/main/quote?to={nobody}&amount=5&payee_name=Bo")[1]["error"]
    a.restart()
    failures = [a.get(f"/v1/accounts/main/payments/{key}")["failure"] for key in range(len(orders))]
    seen = [tuple(failure.get(field) for field in fields) for failure in failures]
    expected = [it[: len(fields)] for it in orders]
    return seen == expected and (CONTROL or quote.get("cause") == "no_such_account"), str(expected), f"{seen}, {quote}"


run(case)
