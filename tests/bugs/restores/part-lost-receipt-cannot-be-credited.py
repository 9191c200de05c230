"""The receiver's backup is taken amid a payment of 200 in pieces, which completes in the lost window.

Its operator credits the receipt's total, as the guide says, and the shop refunds the payment. In the control the backup is from before the payment.
"""

from firm import CONTROL, must, open_account, run
from operators import carries, need
from restores import back_up_once, restore_site


def case(net):
    a, b = net.line(2, hold="30 USD")
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    shop, _ = open_account(b, "shop", ceiling="50")  # The ceiling only holds the payment still for the backup.
    if CONTROL:
        back_up_once(b)
    order = {"key": "k", "to": shop, "amount": "200", "mode": "streamed", "packet": "10", "refundable": True}
    must(a, "POST", "/v1/accounts/main/payments?wait_s=0", order | {"timeout_s": 120})
    need("the first pieces", lambda: b.balance("shop") > 0)
    if not CONTROL:
        back_up_once(b)
    b.put("/v1/accounts/shop", {"method": "USD@york"})
    need("the rest", lambda: a.get("/v1/accounts/main/payments/k")["state"] == "complete", 60)
    paid = a.get("/v1/accounts/main/payments/k")
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    b.put("/v1/accounts/shop", {"method": "USD@york"})
    missing, to_shop = str(200 - b.balance("shop")), ("USD", "--account", "shop")
    credit = b.run("deposit", "200", *to_shop, "--key", "lost-1", "--lost", paid["id"], "--return-address", a.address)
    if credit.code:
        b.must("deposit", missing, *to_shop, "--key", "lost-2")
    b.must("restore", "--finish")
    path = f"/v1/accounts/shop/receipts/{paid['id']}/refund"
    need("the receipt's first minute to pass", lambda: b.api("POST", path)[0] == 200, 90)
    refund = must(b, "POST", path)
    return (
        (credit.code, a.balance(), b.balance("shop")) == (0, 10000, 0),
        "the credit to be taken, and the refund to bring back 200, which is all that the shop has",
        f"exit {credit.code} ({credit.last_line}), and a {refund['state']} refund of {refund['delivered']}",
    )


run(case)
