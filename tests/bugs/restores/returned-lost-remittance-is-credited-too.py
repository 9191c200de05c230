"""A receiver's restore loses a remittance, which becomes a review. The operator returns it to its sender.

The bug: `deposit --lost` for its id is still accepted, so both ends have the money. With --first the credit comes
before the return, which is accepted too. In the control nothing is lost, and the same credit is refused.
"""

import sys

from firm import call, open_account, pay
from frame import run
from operators import Network, carries, need, within
from restores import back_up_once, restore_site

PATH = "/v1/accounts/main/payments/k"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    bureau, _ = open_account(b, "bureau")
    b.must("account", "pays-out", "bureau")
    if not control:
        back_up_once(b)
    id = pay(a, "main", "k", bureau, "100", mode="atomic", payee={"name": "Bruno"})["id"]
    need("its status", lambda: a.get(PATH).get("status"))
    if control:
        back_up_once(b)
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    b.must("restore", "--finish")
    credit = ("deposit", "100", "USD", "--account", "bureau", "--key", "lost-1", "--lost", id)
    need("the review", lambda: control or call(a, "POST", f"{PATH}/refresh") and b.get("/v1/reviews")["reviews"])
    if "--first" in sys.argv:
        b.run(*credit)
    if control:
        need("the return", lambda: call(a, "POST", f"{PATH}/cancel?wait_s=5") and a.balance() == 10000, 40)
    else:
        b.run("review", "return", id, "--account", "_node")
    within(30, lambda: a.balance() == 10000)
    status, code = call(a, "POST", f"{PATH}/refresh")[1]["status"]["state"], b.run(*credit).code
    return a.balance() + b.balance("bureau") == 10000, (
        f"expected the 100 at one end; saw the sender with {a.balance()} and the status {status}, "
        f"and the bureau with {b.balance('bureau')}. The credit exited with {code}"
    )


run(case)
