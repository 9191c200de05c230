"""Both ends lose the return of a remittance. The sender's operator credits its customer, and the receiver sends it back again.

The customer must have it once, and a review must hold the second return. With --late the receiver finishes before that credit.
With --released-sender or --released-receiver that end runs the previous release.
In the control the operator credits nothing, and the second return is the customer's.
"""

import sys
import time

from firm import call, open_account, pay
from frame import run
from operators import Network, carries, need, within
from releases import on_previous, open_bureau
from restores import back_up_once, restore_site, upgrade


def case(net: Network, control: bool) -> tuple[bool, str]:
    old = [] if control else ["a"] * ("--released-sender" in sys.argv) + ["b"] * ("--released-receiver" in sys.argv)
    with on_previous(net, not old):
        a, b = net.line(2)
    for node in (a, b):
        if old and node.name not in old:
            upgrade(node)
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    open_account(a, "amina", "20")
    need("the way back", lambda: b.pay(a.address, "50").complete)
    # One that names a payee cannot be returned until its sender has finished.
    payee = None if "--late" in sys.argv else {"name": "Bruno Otieno"}
    id = pay(a, "amina", "k", open_bureau(b), "20", mode="atomic", payee=payee)["id"]
    for node in (a, b):
        with on_previous(net, node.name not in old):
            back_up_once(node)
    b.must("remittance", "return", id, "--account", "bureau", "--reason", "unknown payee")
    need("the first return", lambda: a.balance("amina") == 20, 60)
    a.stop()
    for node in (b, a):
        with on_previous(net, node.name not in old):
            restore_site(node)
            node.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)

    def has_begun_return() -> bool:
        """The commands would wait for the money to arrive."""
        call(b, "POST", f"/v1/accounts/bureau/remittances/{id}/returned", {"reason": "unknown payee"})
        call(b, "POST", f"/v1/accounts/bureau/reviews/{id}/return?wait_s=0")
        return bool(b.get(f"/v1/accounts/bureau/reviews/{id}")["state"] != "held")

    def send_back_again() -> None:
        b.must("restore", "--finish")
        need("the return's repeat", has_begun_return, 90)

    if "--late" in sys.argv:
        send_back_again()
        time.sleep(3)
    if not control:
        a.must("deposit", "20", "USD", "--account", "amina", "--key", "lost-1")
    a.must("restore", "--finish")
    if "--late" not in sys.argv:
        send_back_again()
    within(90, lambda: a.get("/v1/accounts/amina/payments/k")["outcome"] == "back")
    seen = a.balance("amina"), [it["amount"] for it in a.get("/v1/reviews")["reviews"]]
    expected = 20, [] if control else ["20.00"]
    return seen == expected, f"expected amina's balance and the reviews to be {expected}; saw {seen}"


run(case)
