"""The upgrade gives a customer a failed withdrawal that the operator had already given back, with no review.

On 0873548 the operator had credited 285, the 300 less the bank's fee. With --payment it had paid all 300 from an account
of its own. The node then runs 7ee4699c, and is upgraded. With --control the credit is of exactly 300.
"""

import sys
import time

from frame import run
from operators import Network, Node, need
from programs import THIRD_RELEASE
from releases import on_released
from restores import upgrade, withdraw_cash


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net):
        hub = net.hub("york", "USD:2")
        net.binary = THIRD_RELEASE
        a = Node(net, "a", "init", "a", "--hub", hub.invite, "--asset", "USD")
        a.start()
        a.open_account("house", "USD")
    with on_released(net):
        hub.deposit(a, "1000 USD")
        withdraw_cash(a, "300")
        hub.must("ledger", "fail", "1", "--reason", "closed")
        need("the money", lambda: (books := a.get("/v1/books")[0])["at_hub"] == "1000.00" and books["reconciled"])
        by_payment = "--payment" in sys.argv and not control
        credit = {"key": "by-hand", "amount": "300" if control or by_payment else "285"}
        account = "house" if by_payment else "main"
        need("the credit", lambda: a.api("POST", f"/v1/accounts/{account}/credits", credit)[0] < 300)
        if by_payment:
            a.api("POST", "/v1/accounts/house/payments", {"key": "back", "to": a.address, "amount": "300"})
            need("the payment", lambda: a.balance() == 1000)
        upgrade(a)
    before = a.balance()
    upgrade(a)
    time.sleep(5)
    return a.balance() == before, (
        f"expected the upgrade to leave the customer's {before}; saw {a.balance()}, the books "
        f"{a.get('/v1/books')[0]}, and {len(a.must('review', 'list', '--json').json())} reviews"
    )


run(case)
