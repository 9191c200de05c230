"""Exact payments fail for good, with F04, when their cheap route is full for a moment and a dearer route exists.

The sender has a relay that takes 0.01% and one that takes 2%. A batch of 20 payments, each to deliver 100 USD for at most
101, is more than the cheap lane's cap takes at once. With --control the same batch states `minimum` in place of `deliver`.
"""

import sys
import time
from collections import Counter

from operators import SetupError, link, need, network

try:
    with network() as net:
        sender, cheap, receiver = net.line(3, hold="2000 USD")
        dear = net.node("dear", net.main_hub, "10000 USD")
        dear.put("/v1/fee", {"fee_ppm": 20000})
        link(sender, dear, "2000 USD")
        link(dear, receiver, "2000 USD")
        need("both routes", lambda: sender.get("/v1/status")["known_nodes"] == 4)
        need("a payment", lambda: sender.pay(receiver.address, "101", deliver="100").complete)
        time.sleep(3)  # Until the dear route is announced too.
        field = "minimum" if "--control" in sys.argv else "deliver"
        orders = [{"key": f"row-{n}", "to": receiver.address, "amount": "101", field: "100"} for n in range(20)]
        ends = [
            row.get("payment") or {"state": row["error"]["code"], "failure": None} for row in sender.pay_batch(orders)
        ]
        why = next((end["failure"] for end in ends if end["failure"]), None)
        print(
            f"expected: each complete, or busy; seen: {dict(Counter(end['state'] for end in ends))}",
            f"({why['code']}: {why['message']})" if why else "",
        )
        sys.exit(1 if why else 0)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
