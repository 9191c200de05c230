"""After `backup off` a customer pays 40 to the payment pointer of a shop at the same node, and the site is lost.

The payment is repeated, and the operator charges it. In the control the shop is at another node.
"""

from firm import must, open_account
from frame import run
from operators import Network, carries, need, within
from outside import allow_loopback_pointers, api_url
from unbacked import PAYMENTS, finish_and_charge, lost_window


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    allow_loopback_pointers(a)
    home = b if control else a
    open_account(home, "shop", method="USD@york", interledger={"spsp": True})
    order = {"key": "k", "to": f"{api_url(home)}/pay/shop", "amount": "40", "mode": "auto"}
    with lost_window(a):
        need("the payment", lambda: must(a, "POST", PAYMENTS, order)["state"] == "complete")
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    finish_and_charge(a)
    within(10, lambda: home.balance("shop") == 40)
    paid, got = 10000 - a.balance(), home.balance("shop")
    return (paid, got) == (
        40,
        40,
    ), f"expected the shop to have the 40; the customer paid {paid}, and the shop has {got}"


run(case)
