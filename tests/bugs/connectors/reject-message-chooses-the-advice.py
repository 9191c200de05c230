"""A connector's words choose a failure's advice, and nothing says that they were a connector's.

It answers with each sentence by which the node once decided. With --earlier its node runs the release 0.5, which passes
on no cause. With --control it says only "no".
"""

import sys
from typing import Any

from operators import Network, link, need
from outside import reject
from programs import FIFTH_RELEASE
from wire import CONTROL, Client, Receiver, pay, route, run

SENTENCES = [
    ("F00", "the payment was cancelled"),
    ("F00", "the payment was taken back while it waited for approval"),
    ("F00", "this try has arrived with another address or amount, and a restore has lost it"),
    ("F00", "the account is frozen"),
    ("F07", "the invoice has already been paid"),
    ("T04", "the node has been restored, and may have paid this before: see `tallow restore --undecided`"),
    ("T04", "the lane has too little credit while the hub york is down"),
    ("T04", "the account is at its ceiling"),
    ("T99", "the maker has no live price"),
]
BY_CODE = {"F00": "other", "F07": "not_accepted", "T04": "no_room", "T99": "no_price"}


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a, own = net.node("a", hub, "10000 USD"), net.binary
    net.binary = FIFTH_RELEASE if "--earlier" in sys.argv else own
    b = net.node("b", hub, "10000 USD")
    link(a, b, "1000 USD")
    need("a route", lambda: a.quote(b.address, "1"))
    said: list[str] = []
    route("g.acme", Client(b, "acme", lambda _: reject(*said)), a)
    to, wrong = Receiver("USD", 2, "1").details("g.acme.bruno"), []
    for number, (code, sentence) in enumerate(SENTENCES):
        said[:] = code, "no" if CONTROL else sentence
        failure: Any = pay(a, {"key": f"k{number}", "amount": "10", "timeout_s": 3} | to, 30)["failure"]
        if (failure["message"], failure.get("cause"), failure.get("given_by")) != (said[1], BY_CODE[code], "outside"):
            wrong.append(failure)
    return (
        not wrong,
        "each cause to follow from the code, and to be given from outside",
        f"{len(wrong)} others {wrong[:2]}",
    )


run(case)
