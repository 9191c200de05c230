"""A customer pays 40 to the payment pointer of a shop at the same node. The backup has the order, and a restore loses its end.

The operator follows the guide: it credits no payment from this node, repeats it, and charges it, since the shop says that it arrived.
In the control the shop is at another node. The ceiling only holds the payment still for the backup.
"""

from firm import CONTROL, must, open_account, run
from operators import need
from outside import allow_loopback_pointers, api_url
from restores import back_up_once, restore_site

PAYMENTS = "/v1/accounts/main/payments"


def case(net):
    a, b = net.line(2)
    allow_loopback_pointers(a)
    home, terms = b if CONTROL else a, {"method": "USD@york", "interledger": {"spsp": True}}
    open_account(home, "shop", ceiling="0", **terms)
    order = {"key": "k", "to": f"{api_url(home)}/pay/shop", "amount": "40", "mode": "auto", "timeout_s": 60}
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    back_up_once(a)
    home.put("/v1/accounts/shop", terms)
    need("the payment", lambda: a.get(f"{PAYMENTS}/k")["state"] == "complete" and home.balance("shop") == 40, 60)
    restore_site(a)
    a.must("token", "reset")
    allow_loopback_pointers(a)
    home.put("/v1/accounts/shop", terms)
    again = must(a, "POST", PAYMENTS, order)
    charge = a.run("payment", "k", "--abandon", "--charge")
    a.must("restore", "--finish")
    paid = 10000 - a.balance()
    return (
        home.balance("shop") == paid,
        "the shop to have what the customer paid",
        (
            f"the repeat {again['state']} ({again['failure']['message']}), and the charge exit {charge.code}; the customer paid {paid}, "
            f"the shop has {home.balance('shop')}, and the operator's equity is {a.get('/v1/books')[0]['equity']}"
        ),
    )


run(case)
