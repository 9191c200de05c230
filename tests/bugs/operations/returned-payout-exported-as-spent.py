"""`export history` gives a payout that came back its whole `amount`, which the guide defines as "what left the account".

A failed payment has 0 there, and its size under `tried`. With --control the payout is paid.
"""

import csv
from decimal import Decimal

from firm import CONTROL, run


def case(net):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "100 USD"), net.node("b", hub, "1 USD")
    print(a.run("payout", b.key if CONTROL else hub.key, "40", "USD").last_line)
    rows = list(csv.DictReader(a.must("export", "history").out.splitlines()))
    left = sum(Decimal(row["amount"]) for row in rows if row["kind"] == "payout")
    return left == 100 - a.balance(), f"{100 - a.balance()} to have left", f"{left}"


run(case)
