"""One moment with the clock set back rewrites the income of days that were closed, for good. Nothing is earned in that moment.

A fee of 1 is earned on each of three days. The clock is then back in the first day for a second, and is put right. The first day now
has all three fees, and the second less than nothing. With --control the clock is never wrong. Needs `cc`.
"""

import time

from firm import CONTROL, must, open_account, pay, run
from operators import Clock, Network, Node

DAY = 86_400


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a = Node(net, "a", "init", "a", "--hub", hub.invite, "--asset", "USD")
    clock, today = Clock(a), int(time.time()) // DAY * DAY
    noon = today + DAY // 2 - int(time.time())
    clock.set_ahead(noon - 3 * DAY)
    a.start()
    open_account(a, "amina", "100")
    must(a, "PUT", "/v1/accounts/amina/fee", {"fixed": {"USD@york": "1"}, "credit_to": "main"})
    for ago in (3, 2, 1):
        clock.set_ahead(noon - ago * DAY)
        pay(a, "amina", f"k{ago}", a.address, "10")
    clock.set_ahead(0)

    def fees() -> list[str]:
        days = [f"since={(today - ago * DAY) * 1000}&until={(today - (ago - 1) * DAY) * 1000}" for ago in (3, 2, 1)]
        return [must(a, "GET", f"/v1/income?{day}")["methods"][0]["customer_fees"] for day in days]

    before = fees()
    clock.set_ahead(0 if CONTROL else noon - 3 * DAY + 3600)
    must(a, "GET", "/v1/status")
    time.sleep(1)
    clock.set_ahead(0)
    a.restart()
    return fees() == before, f"the three days' fees to stay {before}", str(fees())


run(case)
