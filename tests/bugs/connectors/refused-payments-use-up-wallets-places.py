"""Payments that are refused for a short balance each take one of the receiver's places for 100 minutes, so that no customer of the node
can pay any wallet address there with a long memo.

--control leaves out the refused payments.
"""

from firm import CONTROL, open_account, run
from operators import need
from outside import allow_loopback_pointers, api_url, pay, told

MEMO = "Order 2027-000104: two chairs, one table and delivery to 12 Harbour Road, Mombasa, before the end of January"


def case(net):
    a, b = net.line(2)
    allow_loopback_pointers(a)
    need("a payment", lambda: a.pay(b.address, "1").complete)
    for name in ("shop", "school"):
        open_account(b, name, interledger={"spsp": True})
    open_account(a, "broke")
    order = {"amount": "10", "memo": MEMO}
    refusals = [pay(a, "order", "broke", to=f"{api_url(b)}/pay/shop", **order) for _ in range(0 if CONTROL else 60)]
    other = pay(a, "fees", to=f"{api_url(b)}/pay/school", **order)
    short = sum(it["failure"]["code"] == "insufficient_balance" for it in refusals)
    return (
        other["state"] == "complete",
        "another customer's payment to complete",
        f"after {short} refusals: {told(other)}",
    )


run(case)
