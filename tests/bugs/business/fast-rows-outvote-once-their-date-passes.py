"""A statement that was right loses lines a day later, for good, once the dates that a fast clock gave another account's lines have passed.

The clock is a day ahead while another account gets ten credits, and is put right. The shop then gets three credits. With --control the clock is never wrong. Needs `cc`.
"""

import time

from firm import CONTROL, must, open_account, run
from operators import Clock, Network, Node

HOUR, DAY = 3_600, 86_400


def case(net: Network) -> tuple[bool, str, str]:
    a = Node(net, "a", "init", "a", "--hub", net.hub("york", "USD:2").invite, "--asset", "USD")
    clock, day = Clock(a), (int(time.time()) // DAY - 6) * DAY

    def at(hour: int) -> None:
        clock.set_ahead(day + hour * HOUR - int(time.time()))

    def credit(account: str, count: int) -> None:
        for _ in range(count):
            must(a, "POST", f"/v1/accounts/{account}/credits", {"key": f"k{time.time_ns()}", "amount": "100"})

    def lines() -> int:
        return len(
            must(a, "GET", f"/v1/accounts/shop/statement?since={day * 1000}&until={(day + DAY) * 1000}")["lines"]
        )

    at(12)
    a.start()
    open_account(a, "shop")
    open_account(a, "other")
    credit("other", 1)
    at(12 if CONTROL else 36)
    credit("other", 10)
    at(13)
    credit("shop", 3)
    at(25)
    before = lines()
    at(49)
    return (
        lines() == before == 3,
        "the day's statement to keep its 3 lines",
        f"{before} the next morning, and {lines()} a day later",
    )


run(case)
