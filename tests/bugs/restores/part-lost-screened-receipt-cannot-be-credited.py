"""A screened shop's backup is taken amid a payment of 200 in pieces, which completes in the lost window.

The operator releases what the books hold, and credits the receipt's total, as the guide says. In the control the shop is not screened.
"""

from firm import CONTROL, must, open_account, run
from operators import carries, need
from restores import back_up_once, restore_site

PAYMENT = "/v1/accounts/main/payments/k"


def case(net):
    a, b = net.line(2, hold="30 USD")
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    shop, _ = open_account(b, "shop", ceiling="50")  # The ceiling only holds the payment still for the backup.
    b.put("/v1/accounts/shop/screening", {"screened": not CONTROL})
    order = {"key": "k", "to": shop, "amount": "200", "mode": "streamed", "packet": "10", "timeout_s": 120}
    must(a, "POST", "/v1/accounts/main/payments?wait_s=0", order)
    need("the first pieces", lambda: float(a.get(PAYMENT)["sent"]) > 30)
    back_up_once(b)
    b.put("/v1/accounts/shop", {"method": "USD@york"})
    need("the rest", lambda: a.get(PAYMENT)["state"] == "complete", 60)
    id = a.get(PAYMENT)["id"]
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    b.put("/v1/accounts/shop", {"method": "USD@york"})
    credit = ("deposit", "200", "USD", "--account", "shop", "--key", "lost-1", "--lost", id)
    before = b.run(*credit)
    if not CONTROL:
        need("the release", lambda: b.api("POST", f"/v1/accounts/shop/reviews/{id}/release")[0] == 200, 90)
    after = b.run(*credit)
    return (
        b.balance("shop") == 200,
        "the shop to have the 200 that were paid",
        (
            f"the credit exit {before.code} before the release and {after.code} after it ({after.last_line}); "
            f"the shop has {b.balance('shop')}, and {b.balance('shop', field='held')} is held"
        ),
    )


run(case)
