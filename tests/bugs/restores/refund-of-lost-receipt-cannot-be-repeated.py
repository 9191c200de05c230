"""A shop is paid 100 and refunds it, both in the lost window. The operator credits the receipt and repeats the refund.

In the control the backup has the receipt, so only the refund is repeated.
"""

from firm import CONTROL, call, must, open_account, pay, run
from operators import carries, need
from restores import back_up_once, restore_site


def case(net):
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    shop, _ = open_account(b, "shop")
    if not CONTROL:
        back_up_once(b)
    path = f"/v1/accounts/shop/receipts/{pay(a, 'main', 'k', shop, '100', refundable=True)['id']}"
    receipt, refund = b.get(path), f"{path}/refund"
    if CONTROL:
        back_up_once(b)
    must(b, "POST", refund)
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(b, a), 60)
    if not CONTROL:
        lost = "--lost", receipt["id"], "--return-address", receipt["return_address"]
        b.must("deposit", "100", "USD", "--account", "shop", "--key", "lost", *lost)
    status, _ = call(b, "POST", refund)
    return (
        (b.balance("shop"), a.balance()) == (0, 10_000),
        "the shop to have 0, and its payer 10000",
        f"the repeat get {status}; the shop has {b.balance('shop')}, and its payer {a.balance()}",
    )


run(case)
