"""A payment in pieces that only runs out of time is reported as F07, with the advice that the address is wrong.

100,000 USD go over a lane whose cap is 1 USD, with a timeout of 2 s. Nothing is refused. The control pays 10 USD.
"""

from frame import run
from operators import need


def case(net, control):
    a, b = net.line(2, money="200000 USD", hold="50000 USD")
    a.put("/v1/peers/b/lanes/USD@york", {"hold": "50000", "cap": "1", "largest_packet": "1"})
    need("the new cap", lambda: a.quote(b.address, "2") is None)
    order = {"key": "k", "to": b.address, "amount": "10" if control else "100000", "mode": "auto", "timeout_s": 2}
    _, payment = a.api("POST", "/v1/accounts/main/payments", order)
    failure = payment["failure"] or {"code": ""}
    return (
        not failure["code"].startswith("F"),
        f"expected complete, or a reason that names the timeout; saw {payment['state']}, sent {payment['sent']}, {failure}",
    )


run(case)
