"""A part-paid payment to another node is abandoned with nothing in doubt, and its receipt there is never closed.

The hub is down, so a payment of 1,500 waits once the hold of 1,000 is dry. The link is up throughout.
--control lets it end by its timeout.
"""

import time

from firm import CONTROL, call, open_account, run
from operators import need, within


def case(net):
    a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "1").complete)
    shop, _ = open_account(b, "shop")
    time.sleep(2)
    net.main_hub.stop()
    order = {"key": "rent", "to": shop, "amount": "1500", "mode": "auto", "timeout_s": 6 if CONTROL else 600}
    call(a, "POST", "/v1/accounts/main/payments?wait_s=1", order)
    payment = lambda: a.get("/v1/accounts/main/payments/rent")
    need("a part", lambda: b.balance("shop") > 0)
    time.sleep(2)
    if not CONTROL:
        a.run("payment", "rent", "--abandon")
    need("its end", lambda: payment()["state"] == "partial")
    net.main_hub.start()
    is_closed = within(20, lambda: b.get(f"/v1/accounts/shop/receipts/{payment()['id']}")["closed"])
    return is_closed, "a closed receipt, since the payment has ended", f"`partial`, and closed: {is_closed}"


run(case)
