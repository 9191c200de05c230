"""After a finished restore, a customer pays a node that no lanes lead to, and cancels that. Then two days pass.

In the control the two days pass before the payment.
"""

from firm import open_account
from frame import run
from operators import Clock, Network, carries, need, within
from restores import back_up_once, restore_site

PAYMENTS = "/v1/accounts/amina/payments"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    far, clock = net.node("far", net.main_hub, "1 USD"), Clock(a)
    open_account(a, "amina", "100")
    back_up_once(a)
    restore_site(a)
    a.must("token", "reset")
    a.must("restore", "--finish")
    need("a payment", lambda: carries(a, b) and a.pay(b.address, "1").complete, 60)
    if control:
        clock.set_ahead(2 * 86_400)
        a.restart()
    order = {"key": "rent", "to": far.address, "amount": "100", "timeout_s": 2}
    need("the order", lambda: a.api("POST", f"{PAYMENTS}?wait_s=4", order)[0] < 300)
    a.api("POST", f"{PAYMENTS}/rent/cancel?wait_s=1")
    clock.set_ahead(2 * 86_400)
    a.restart()
    held = within(30, lambda: a.get(f"{PAYMENTS}/rent")["state"] == "failed")
    payment = a.get(f"{PAYMENTS}/rent")
    return held, f"expected it to have failed; saw it {payment['state']}, with {payment['attempts']} attempts"


run(case)
