"""An exact payment over STREAM to a Tallow node fails with F04 when its `amount` is just the quoted cost.

The line is idle and the price stands still: a payer, a relay, a maker, a relay and the receiver. With --control `amount` is 5% more.
"""

import random
import time
from decimal import Decimal

from firm import must, open_account
from operators import Network, link, need
from wire import CONTROL, pay, run, told

COUNT = 150


def case(net: Network) -> tuple[bool, str, str]:
    way = net.corridor("2000 USD", "200000 KES", '{"KES": "0.00775"}', spread_ppm=1234, step_ppm=200, depth="20000")
    payer, last = net.node("payer", net.hubs[0], "100000 USD"), net.node("last", net.hubs[0], "1000000 KES")
    payer.put("/v1/trusted-makers", {"makers": [way.maker.get("/v1/status")["id"]]})
    link(payer, way.sender, "200 USD@york")
    link(way.receiver, last, "26000 KES@york")
    for relay, fee in ((way.sender, 333), (way.receiver, 2000)):
        relay.put("/v1/fee", {"fee_ppm": fee})
    time.sleep(5)  # Until the payer has heard of the fees.
    draws = random.Random(1)
    shop = open_account(last, "shop", method="KES@york", interledger={"spsp": True})[0]
    need("a route", lambda: payer.quote(shop, "1"))
    wrong = []
    for number in range(COUNT):
        due = f"{10 ** draws.uniform(0.5, 4.5):.{draws.choice([2, 9])}f}"
        cost = Decimal(payer.get(f"/v1/accounts/main/quote?to={shop}&mode=auto&deliver={due}")["amount"])
        details = must(last, "POST", "/v1/accounts/shop/spsp")
        order = {"key": f"k{number}", "to": details["destination_account"], "shared_secret": details["shared_secret"]}
        order |= {"amount": f"{cost * Decimal('1.05' if CONTROL else 1):.9f}", "deliver": due, "timeout_s": 3}
        if (end := pay(payer, order, 10))["state"] != "complete":
            wrong.append(f"{due} for {cost}: {told(end)}")
    return not wrong, f"all {COUNT} complete", f"{len(wrong)} that did not: {wrong[:2]}"


run(case)
