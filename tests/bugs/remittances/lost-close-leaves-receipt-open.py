"""A payment to a Tallow payment pointer stalls at the receiver's ceiling, and times out while that node restarts.

In the control the node stays up.
"""

import time

from firm import open_account
from frame import run
from operators import Network, need, within
from outside import allow_loopback_pointers, api_url


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    allow_loopback_pointers(a)
    need("a payment", lambda: a.pay(b.address, "1").complete)
    open_account(b, "shop", ceiling="30", interledger={"spsp": True})
    order = {"key": "k", "to": f"{api_url(b)}/pay/shop", "amount": "50", "packet": "10", "mode": "auto", "timeout_s": 6}
    a.api("POST", "/v1/accounts/main/payments?wait_s=0", order)
    need("a part", lambda: b.balance("shop") == 30)
    time.sleep(2)
    if not control:
        b.stop()
    need("its end", lambda: a.get("/v1/accounts/main/payments/k")["state"] == "partial")
    if not control:
        b.start()

    def is_closed() -> bool:
        return b.get("/v1/accounts/shop/history")["entries"][0]["received"]["closed"]

    return within(45, is_closed), f"the payment is partial; 45 s later at most, its receipt is closed: {is_closed()}"


run(case)
