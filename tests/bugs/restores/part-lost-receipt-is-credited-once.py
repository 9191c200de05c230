"""The receiver's backup is taken amid a payment of 200 in pieces, which completes in the lost window.

Its operator credits too little, then a mistyped total, which it reverses, and then the right one: twice, and under another key.
--repeated: the payer's site was lost too, and it pays again after that. In the control the backup is from before the payment.
"""

import sys

from firm import call, must, open_account
from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site

PATH = "/v1/accounts/main/payments"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    shop, _ = open_account(b, "shop", ceiling="50")  # The ceiling only holds the payment still for the backup.
    lost = [b, a] if "--repeated" in sys.argv else [b]
    for node in lost:
        if control or node is a:
            back_up_once(node)
    order = {"key": "k", "to": shop, "amount": "200", "mode": "streamed", "packet": "10", "refundable": True}
    must(a, "POST", f"{PATH}?wait_s=0", order | {"timeout_s": 120})
    need("the first pieces", lambda: b.balance("shop") > 0)
    if not control:
        back_up_once(b)
    b.put("/v1/accounts/shop", {"method": "USD@york"})
    need("the rest", lambda: a.get(f"{PATH}/k")["state"] == "complete", 60)
    id = a.get(f"{PATH}/k")["id"]
    for node in lost:
        restore_site(node)
        node.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    b.put("/v1/accounts/shop", {"method": "USD@york"})

    def credit(key: str, total: object) -> bool:
        return b.run("deposit", str(total), "USD", "--account", "shop", "--key", key, "--lost", id).code == 0

    taken = [credit("part", b.balance("shop")), credit("slip", 2000)]
    call(b, "POST", "/v1/accounts/shop/credits/slip/reversal")
    taken += [credit("slip", 2000), credit("c", 200), credit("c", 200), credit("c", 300), credit("d", 300)]
    if a in lost:
        must(a, "POST", f"{PATH}?wait_s=30", order | {"timeout_s": 120})
        b.run("review", "release", id, "--account", "shop")
    expected = [False, True, False, True, True, False, False]
    return (taken, b.balance("shop")) == (expected, 200), (
        f"expected {expected} and 200; saw {taken} and {b.balance('shop')}"
    )


run(case)
