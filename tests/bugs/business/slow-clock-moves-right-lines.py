"""Lines that another account writes while the clock is behind move rightly dated lines into an earlier statement, for good.

The shop has three credits of 100 today. The clock is then two days behind while another account gets ten credits, and is put right.
The shop's statement since an hour ago has lost its lines, and the one up to an hour ago, which was empty, has them. With --control
the clock is never wrong. Needs `cc`.
"""

import time

from firm import CONTROL, must, open_account, run
from operators import Clock, Network


def case(net: Network) -> tuple[bool, str, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    clock = Clock(a)
    a.restart()
    open_account(a, "shop")
    open_account(a, "other")

    def credit(account: str, count: int) -> None:
        for _ in range(count):
            must(a, "POST", f"/v1/accounts/{account}/credits", {"key": f"k{time.time_ns()}", "amount": "100"})

    def lines() -> list[int]:
        return [
            len(must(a, "GET", f"/v1/accounts/shop/statement?{bound}={hour_ago}")["lines"])
            for bound in ("until", "since")
        ]

    hour_ago = int(time.time() - 3600) * 1000
    credit("shop", 3)
    before = lines()
    clock.set_ahead(0 if CONTROL else -2 * 86_400)
    credit("other", 10)
    clock.set_ahead(0)
    credit("other", 1)
    a.restart()
    return (
        lines() == before == [0, 3],
        "[0, 3] lines before and since an hour ago",
        f"{before} at first, and then {lines()}",
    )


run(case)
