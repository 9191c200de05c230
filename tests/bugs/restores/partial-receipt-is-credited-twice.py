"""A payment of 200 ends `partial` before the receiver's backup. After a restore, the operator credits its receipt with `--lost`.

The books have all of that receipt, so the credit must be refused. In the control the payment was complete.
--grown: the backup has 50, the receipt closes with 100 in the lost window, and the operator credits those 100.
"""

import sys

from firm import must, open_account
from frame import run
from operators import carries, need
from restores import back_up_once, restore_site

PATH = "/v1/accounts/main/payments"


def case(net, control):
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    shop, _ = open_account(b, "shop", ceiling="50")
    grows = "--grown" in sys.argv
    amount = "200" if not control else "100" if grows else "50"
    order = {"key": "k", "to": shop, "amount": amount, "mode": "streamed", "packet": "10", "timeout_s": 15}
    must(a, "POST", f"{PATH}?wait_s=0", order)
    need("the first pieces", lambda: b.balance("shop") > 0)
    if grows:
        back_up_once(b)
        b.put("/v1/accounts/shop", {"method": "USD@york", "ceiling": "100"})
    need("its end", lambda: a.get(f"{PATH}/k")["state"] != "pending", 60)
    id = a.get(f"{PATH}/k")["id"]
    need("its close", lambda: b.get(f"/v1/accounts/shop/receipts/{id}")["closed"])
    got = b.balance("shop")
    if not grows:
        back_up_once(b)
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    b.put("/v1/accounts/shop", {"method": "USD@york"})
    credit = b.run("deposit", str(got), "USD", "--account", "shop", "--key", "lost-1", "--lost", id)
    return b.balance("shop") <= got, (
        f"expected a refusal, and at most the {got} that arrived; saw exit {credit.code} ({credit.last_line}), and {b.balance('shop')}"
    )


run(case)
