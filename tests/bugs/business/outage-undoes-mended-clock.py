"""A day's outage after a fast clock was put right takes the income out of a day that was closed, for good.

The clock is two days ahead for a moment, and is put right. A fee of 1 is earned, and that day closes. The node is then down for 25 hours.
With --control the clock is never wrong. Needs `cc`.
"""

import time

from firm import CONTROL, must, open_account, pay, run
from operators import Clock, Network, Node

HOUR, DAY = 3_600, 86_400


def case(net: Network) -> tuple[bool, str, str]:
    a = Node(net, "a", "init", "a", "--hub", net.hub("york", "USD:2").invite, "--asset", "USD")
    clock, day = Clock(a), (int(time.time()) // DAY - 6) * DAY

    def at(hour: int) -> None:
        clock.set_ahead(day + hour * HOUR - int(time.time()))

    def fees() -> list[str]:
        income = must(a, "GET", f"/v1/income?since={day * 1000}&until={(day + DAY) * 1000}")
        return [row["customer_fees"] for row in income["methods"]]

    at(12)
    a.start()
    open_account(a, "amina", "100")
    must(a, "PUT", "/v1/accounts/amina/fee", {"fixed": {"USD@york": "1"}, "credit_to": "main"})
    at(12 if CONTROL else 60)
    must(a, "GET", "/v1/status")
    at(13)
    pay(a, "amina", "k", a.address, "10")
    at(25)
    before = fees()
    a.stop()
    at(50)
    a.start()
    at(100)
    return fees() == before == ["1.00"], "the day's fees to stay 1.00", f"{before}, and later {fees()}"


run(case)
