"""An invoice is paid in its node's lost window, and the operator's credit names that receipt. A second payer then pays.

The credit is repeated, also under another key. In the control the backup has the payment, so no credit is taken.
"""

from firm import CONTROL, must, open_account, pay, run
from operators import carries, need
from restores import back_up_once, restore_site


def case(net):
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    open_account(b, "shop")
    invoice = must(b, "POST", "/v1/accounts/shop/invoices", {"key": "i", "amount": "100"})

    def settle(key):
        return pay(a, "main", key, invoice["address"], "101", invoice=invoice["id"], deliver="100")["state"]

    if not CONTROL:
        back_up_once(b)
    first = settle("one")
    if CONTROL:
        back_up_once(b)
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    lost = "--lost", a.get("/v1/accounts/main/payments/one")["id"], "--invoice", invoice["id"]
    exits = [b.run("deposit", "100", "USD", "--account", "shop", "--key", key, *lost).code for key in "aab"]
    b.must("restore", "--finish")
    state, second = b.get(f"/v1/accounts/shop/invoices/{invoice['id']}")["state"], settle("two")
    return (
        (b.balance("shop"), state, exits) == (100, "paid", [3, 3, 3] if CONTROL else [0, 0, 3]),
        "one payment of 100",
        f"{first}, the exits {exits}, the invoice {state}, and then {second}: the shop has {b.balance('shop')}",
    )


run(case)
