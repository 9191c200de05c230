"""Both ends lose a streamed payment of 100. Its repeat meets the shop's old ceiling of 30, and ends in part before the credit.

Once the shop has all 100, the payer must not be told to pay the rest. In the control the ceiling is lifted before the repeat.
"""

from firm import must, open_account
from frame import run
from operators import Network, carries, need, within
from restores import back_up_once, restore_site

PAYMENTS = "/v1/accounts/main/payments"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    shop, _ = open_account(b, "shop", ceiling="30")

    def lift() -> None:
        must(b, "PUT", "/v1/accounts/shop", {"method": "USD@york", "ceiling": "1000"})

    def has_ended() -> bool:
        return bool(a.get(f"{PAYMENTS}/k")["state"] != "pending")

    def advises_more() -> bool:
        return "pay only the rest" in str(a.get(f"{PAYMENTS}/k").get("failure"))

    for node in (a, b):
        back_up_once(node)
    lift()
    order = {"key": "k", "to": shop, "amount": "100", "mode": "streamed", "packet": "5", "timeout_s": 12}
    id = must(a, "POST", PAYMENTS, order)["id"]
    need("the whole payment", lambda: has_ended() and b.balance("shop") == 100)
    a.stop()
    for node in (b, a):
        restore_site(node)
        node.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    if control:
        lift()
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    need("a part", lambda: b.balance("shop") > 0)
    for node in (a, b):
        node.must("restore", "--finish")
    need("the repeat's end", has_ended, 90)
    lift()
    b.must("deposit", "100", "USD", "--account", "shop", "--key", "lost-1", "--lost", id)
    within(10, lambda: not advises_more())
    seen = b.balance("shop"), advises_more()
    return seen == (100, False), f"expected 100 for the shop, and no advice to pay more; saw {seen}"


run(case)
