"""A maker with a far hub takes a customer's new deposit for its own money, and sells it.

The maker has 1,000 KES of its own, and its hub is 400 ms away there and back. A customer deposits 20,000 KES a few times,
while a sender keeps asking for swaps of 40 USD (5,150 KES). With --control the swaps wait for each deposit to be read.
"""

import threading
import time
from decimal import Decimal

from distance import slow_proxy
from firm import CONTROL, run
from operators import Feed, link, need


def case(net):
    hub = net.hub("york", "USD:2", "KES:2")
    sender, receiver = net.node("sender", hub, "5000 USD"), net.node("receiver", hub, "50000 KES")
    maker = net.node("maker", hub, "100000 KES", "1000 USD")
    hub.must("ledger", "deposit", maker.invite, "1000", "KES")
    Feed(maker, '{"KES": "0.00775"}')
    maker.put("/v1/hubs/york", maker.get("/v1/settings")["hubs"]["york"] | {"address": slow_proxy(net, hub.port, 0.2)})
    maker.restart()
    terms = {"unit": "USD", "methods": ["USD@york", "KES@york"], "depth": "1000", "loss_budget": "1000"}
    maker.put("/v1/maker", terms | {"position_limits": {"USD": "5000", "KES": "500000"}})
    link(sender, maker, "200 USD@york")
    link(maker, receiver, "26000 KES@york")
    need("a first swap", lambda: sender.pay(receiver.address, "1", minimum="1").complete)
    sold, deposit = 0, ("ledger", "deposit", maker.invite, "20000", "KES", "--customer", "main")
    for _ in range(10):
        threading.Thread(target=hub.run, args=deposit).start()
        time.sleep(3 if CONTROL else 0)
        ends = time.monotonic() + 2.3
        while time.monotonic() < ends:
            sold += sender.pay(receiver.address, "40", timeout_s=1, minimum="1").delivered
        if sold:
            break
    time.sleep(3)
    books = next(row for row in maker.get("/v1/books") if row["method"] == "KES@york")
    return (
        Decimal(books["unbacked"]) == 0,
        "no swap beyond the maker's own 1000 KES",
        f"{sold} KES sold, and {books['unbacked']} of the customer's unbacked",
    )


run(case)
