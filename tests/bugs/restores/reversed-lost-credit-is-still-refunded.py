"""The credit for a lost receipt of 10 is mistyped as 100, reversed, and made again. The shop then refunds the receipt.

The control types 10 at once.
"""

from firm import CONTROL, call, must, open_account, pay, run
from operators import carries, need
from restores import back_up_once, restore_site


def case(net):
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    shop, _ = open_account(b, "shop", "200")
    back_up_once(b)
    path = f"/v1/accounts/shop/receipts/{pay(a, 'main', 'k', shop, '10', refundable=True)['id']}"
    receipt = b.get(path)
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(b, a), 60)
    lost = "--account", "shop", "--lost", receipt["id"], "--return-address", receipt["return_address"]
    if not CONTROL:
        b.must("deposit", "100", "USD", "--key", "slip", *lost)
        must(b, "POST", "/v1/accounts/shop/credits/slip/reversal")
    code = b.run("deposit", "10", "USD", "--key", "right", *lost).code
    if code:
        b.must("deposit", "10", "USD", "--key", "right", "--account", "shop")
    b.must("restore", "--finish")
    status, _ = call(b, "POST", f"{path}/refund")
    return (
        (b.balance("shop"), a.balance()) == (200, 10_000),
        "a refund of the 10 that were paid",
        f"the right credit exit {code}, the refund get {status}, the shop with {b.balance('shop')} for 200, and its payer with {a.balance()}",
    )


run(case)
