"""A customer pays the invoice of a shop at the same node. A restore loses the payment, and the invoice expires while the node is down.

The payment is repeated under its key, as the guide says. In the control the invoice lasts an hour.
With --other-node the shop is at a peer. With --unpaid the operator says that it had not been paid, and nothing may move.
"""

import sys
import time

from firm import must, open_account
from frame import run
from operators import Network, carries, need, within
from restores import back_up_once, restore_site
from unbacked import decide_all

AMINA = "/v1/accounts/amina"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    payee = b if "--other-node" in sys.argv else a
    shop, _ = open_account(payee, "shop")
    net.main_hub.must("ledger", "deposit", a.invite, "2000", "USD")
    _, token = open_account(a, "amina", "20")
    terms = {"key": "order", "amount": "20", "expires_in_s": 3600 if control else 8}
    id, expires = must(payee, "POST", "/v1/accounts/shop/invoices", terms)["id"], time.monotonic() + 8
    back_up_once(a)
    order = {"key": "k", "to": shop, "amount": "20", "deliver": "20", "invoice": id}
    need("the payment", lambda: must(a, "POST", f"{AMINA}/payments", order, token)["state"] == "complete", 0)
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    time.sleep(max(0, expires - time.monotonic()) + 0.5)
    must(a, "POST", f"{AMINA}/payments?wait_s=5", order, token)
    a.must("restore", "--finish")
    if "--unpaid" in sys.argv and not control:
        decide_all(a, "--send")
        late = must(a, "POST", f"{AMINA}/payments?wait_s=5", order | {"key": "new"}, token)["state"]
        saw = must(a, "POST", f"{AMINA}/payments?wait_s=5", order, token)["state"], late, a.balance("amina")
        return saw == ("failed", "failed", 20), f"expected it and a new payment to fail, and cost nothing; saw {saw}"
    said = decide_all(a, "--charge").last_line

    def is_credited() -> bool:
        for it in a.get("/v1/reviews")["reviews"]:
            a.run("review", "release", it["id"], "--account", it["account"])
        return payee.balance("shop") == 20

    held = within(5, is_credited) and a.balance("amina") == 0
    it = a.get(f"{AMINA}/payments/k")
    return held, (
        f"expected amina to have 0 and the shop 20; they have {a.balance('amina')} and {payee.balance('shop')}. The invoice is "
        f"{payee.get(f'/v1/accounts/shop/invoices/{id}')['state']}, the charge said {said!r}, and the repeat is {it['state']}: {it['failure']}"
    )


run(case)
