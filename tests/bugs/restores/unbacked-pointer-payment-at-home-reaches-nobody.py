"""After `backup off` a customer pays 40 to the payment pointer of a shop at the same node, and the site is lost.

The payment is repeated, and the operator charges it. With --by-key the charge is `payment --abandon --charge`, and with
--abandon the operator abandons it, so nobody pays. In the control the shop is at another node.
"""

import sys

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
    is_abandoned = "--abandon" in sys.argv and not control
    if is_abandoned or "--by-key" in sys.argv:
        a.must("restore", "--finish")
        a.run("payment", "k", "--abandon", *["--charge"] * (not is_abandoned))
    else:
        finish_and_charge(a)
    due = 0 if is_abandoned else 40
    within(10, lambda: home.balance("shop") == due and a.balance(field="reserved") == 0)
    paid, got, reserved = 10000 - a.balance(), home.balance("shop"), a.balance(field="reserved")
    return (paid, got, reserved) == (due, due, 0), (
        f"expected the shop to have {due}; the customer paid {paid} and has {reserved} reserved, and the shop has {got}"
    )


run(case)
