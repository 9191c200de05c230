"""A remittance is sent in one period and paid out in the next. Both periods' histories are exported.

In the control it is paid out in the first.
"""

import csv
import time
from datetime import UTC, datetime
from decimal import Decimal

from frame import run
from operators import Network, need
from remitting import Remitting


def moment() -> str:
    time.sleep(1.5)
    now = datetime.now(UTC).isoformat()
    time.sleep(1.5)
    return now


def case(net: Network, control: bool) -> tuple[bool, str]:
    it = Remitting(net)
    payment = it.send("rent")
    early = moment()
    it.clerk(payment, "take", key="clerk")
    it.clerk(payment, "paid-out", reference="cash")
    need("the status", lambda: it.status("rent") == "paid_out")
    border, sums = moment() if control else early, []
    for side in ("--until", "--since"):
        text = it.sender.must("export", "history", "--account", "amina", "--kind", "sent", side, border).out
        sums.append(sum(Decimal(line["amount"]) for line in csv.DictReader(text.splitlines())))
    return sum(sums) == 20, f"expected 20 sent in all; saw {sums[0]} in the first period, and {sums[1]} in the second"


run(case)
