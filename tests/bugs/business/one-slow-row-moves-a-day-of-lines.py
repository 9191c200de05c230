"""One row on a slow clock moves a whole day's lines into the statement of the day before, which was closed and right.

A shop works from 01:00 to 10:00 UTC, and the node is idle at night. At closing time the clock is 12 hours behind for one credit to
another account, and is put right at once. With --control the clock is never wrong. Needs `cc`.
"""

import time

from firm import CONTROL, must, open_account, run
from operators import Clock, Network, Node

HOUR, DAY = 3_600, 86_400


def case(net: Network) -> tuple[bool, str, str]:
    a = Node(net, "a", "init", "a", "--hub", net.hub("york", "USD:2").invite, "--asset", "USD")
    clock, start = Clock(a), (int(time.time()) // DAY - 6) * DAY

    def at(hour: int) -> None:
        clock.set_ahead(start + hour * HOUR - int(time.time()))

    def credit(account: str) -> None:
        must(a, "POST", f"/v1/accounts/{account}/credits", {"key": f"k{time.time_ns()}", "amount": "100"})

    def work(day: int) -> None:
        for hour in range(1, 11):
            at(24 * day + hour)
            credit("shop")

    def lines(day: int) -> int:
        since = (start + day * DAY) * 1000
        return len(must(a, "GET", f"/v1/accounts/shop/statement?since={since}&until={since + DAY * 1000}")["lines"])

    at(0)
    a.start()
    open_account(a, "shop")
    open_account(a, "other")
    work(0)
    work(1)
    at(34 if CONTROL else 22)
    credit("other")
    at(34)
    work(2)
    at(80)
    seen = [lines(day) for day in range(3)]
    return seen == [10, 10, 10], "10 lines in each day's statement", str(seen)


run(case)
