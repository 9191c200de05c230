"""`ledger balances` shows 10,000 deposited for a member for whom 615,000 was, and the rest under the operator's key.

With --upgrade, 0873548 has booked the deposits.
"""

import sys

from firm import run
from operators import Network, need
from programs import THIRD_RELEASE

UPGRADE = "--upgrade" in sys.argv


def case(net: Network) -> tuple[bool, str, str]:
    newest = net.binary
    net.binary = THIRD_RELEASE if UPGRADE else newest
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "600000 USD", "4900 USD")
    hub.must("ledger", "deposit", a.invite, "10000", "USD")
    # The node has no such account, so this one leaves the hub again.
    hub.run("ledger", "deposit", a.invite, "100", "USD", "--customer", "nobody")

    def rows() -> dict[str, list[str]]:
        listed = hub.must("ledger", "balances", "--json").json()
        fields = ("available", "deposited", "withdrawn")
        return {"node" if key == a.key else "operator": [row[it] for it in fields] for (key, _), row in listed}

    need("the deposit's return", lambda: rows()["node"][0] == "614900.00")
    seen, net.binary = [] if UPGRADE else [rows()], newest
    for _ in range(2):
        hub.restart()
        seen.append(rows())
    right = {"node": ["614900.00", "615000.00", "100.00"], "operator": ["0.00"] * 3}
    return all(it == right for it in seen), str(right), str(seen)


run(case)
