"""An invoice is paid in its node's lost window. A second payer pays it before the operator's credit, which becomes a review.
The operator credits the first with `--invoice` and returns the second, as the guide says.

In the control the credit comes first.
"""

from firm import CONTROL, call, must, open_account, run
from operators import carries, need, within
from restores import back_up_once, restore_site


def case(net):
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    open_account(b, "shop")
    invoice = must(b, "POST", "/v1/accounts/shop/invoices", {"key": "i", "amount": "100"})

    def settle(key):
        order = {"key": key, "to": invoice["address"], "amount": "101", "invoice": invoice["id"], "deliver": "100"}
        return call(a, "POST", "/v1/accounts/main/payments", order)[1]

    def read():
        return b.get(f"/v1/accounts/shop/invoices/{invoice['id']}")

    back_up_once(b)
    first = settle("one")
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    if not CONTROL:
        settle("two")
    b.must("deposit", "100", "USD", "--account=shop", "--key=lost", "--lost", first["id"], "--invoice", invoice["id"])
    settle("two")
    b.must("restore", "--finish")
    for review in b.get("/v1/reviews")["reviews"]:
        b.must("review", "return", review["id"], "--account=shop", "--to", a.address)
    within(3, lambda: read()["state"] != "paid")
    state, third = read()["state"], settle("three").get("state")
    return (
        state == "paid" and third != "complete",
        "the credited invoice to be paid",
        f"it {state}, a third payment {third}, and the shop with {b.balance('shop')}",
    )


run(case)
