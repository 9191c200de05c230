"""A clock is two days ahead for a whole day. No node can tell that from a quiet time and then a clock that is behind.

So a line may stand in another day's statement. Each must still stand in exactly one, in order, and each day must open with the
balance that the day before closed with. Needs `cc`.
"""

import time
from itertools import pairwise

from firm import must, open_account, run
from operators import Clock, Network, Node

HOUR, DAY = 3_600, 86_400


def case(net: Network) -> tuple[bool, str, str]:
    a = Node(net, "a", "init", "a", "--hub", net.hub("york", "USD:2").invite, "--asset", "USD")
    clock, start = Clock(a), (int(time.time()) // DAY - 8) * DAY
    clock.set_ahead(start - int(time.time()))
    a.start()
    open_account(a, "shop")
    hours = range(1, 5 * 24, 3)
    for hour in hours:
        clock.set_ahead(start + hour * HOUR + (2 * DAY if hour // 24 == 1 else 0) - int(time.time()))
        must(a, "POST", "/v1/accounts/shop/credits", {"key": f"at-{hour}", "amount": "1"})
    clock.set_ahead(0)
    bounds = [(start + day * DAY) * 1000 for day in range(7)]
    days = [must(a, "GET", f"/v1/accounts/shop/statement?since={lo}&until={hi}") for lo, hi in pairwise(bounds)]
    keys = [line["reference"] for day in days for line in reversed(day["lines"])]
    adjoin = all(day["closing"] == after["opening"] for day, after in pairwise(days))
    held = adjoin and keys == [f"at-{hour}" for hour in hours]
    return held, "each of 40 lines once and in order", f"{[len(day['lines']) for day in days]} lines a day"


run(case)
