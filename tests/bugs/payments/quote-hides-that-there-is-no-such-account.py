"""A quote is given for an account that its receiver does not have, and only the payment finds that out.

With --old-receiver the receiver runs 0873548, which answers no check and must get no payee.
With --old-relay the node between the two ends runs the previous release.
"""

import sys

from firm import must, pay, run
from operators import Network, Node, link, need, within
from programs import PREVIOUS_RELEASE, THIRD_RELEASE

OLD = {"receiver": "--old-receiver" in sys.argv, "relay": "--old-relay" in sys.argv}
# Only a relay of the previous release talks to both.
PROGRAMS = {"relay": PREVIOUS_RELEASE} if any(OLD.values()) else {}
PROGRAMS |= {"receiver": THIRD_RELEASE} if OLD["receiver"] else {}
PAYEE = {"name": "Bruno Otieno"}


def line(net: Network) -> list[Node]:
    hub, newest, nodes = net.hub("york", "USD:2"), net.binary, []
    for name in ("sender", "relay", "receiver"):
        net.binary = PROGRAMS.get(name, newest)
        nodes.append(net.node(name, hub, "1000 USD"))
    net.binary = newest
    link(nodes[0], nodes[1], "100 USD")
    link(nodes[1], nodes[2], "100 USD")
    need("a route", lambda: nodes[0].quote(nodes[2].address, "1"))
    return nodes


def case(net: Network) -> tuple[bool, str, str]:
    sender, _, receiver = line(net)
    to, nobody = receiver.address, receiver.address.replace(".main", ".nobody")
    check = must(sender, "POST", "/v1/accounts/main/checks", {"to": nobody, "payee": PAYEE})
    plain, named = pay(sender, "main", "plain", to, "1"), pay(sender, "main", "named", to, "2", payee=PAYEE)
    has_status = named["state"] == "complete" and within(
        20, lambda: "status" in sender.get("/v1/accounts/main/payments/named")
    )
    seen = (
        check["result"],
        bool(sender.quote(nobody, "1")),
        plain["state"],
        named["attempts"] > 0,
        has_status,
        sender.balance(),
    )
    expected = (
        ("unknown", True, "complete", False, False, 999)
        if OLD["receiver"]
        else ("none", False, "complete", True, True, 997)
    )
    return seen == expected, str(expected), str(seen)


run(case)
