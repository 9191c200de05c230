"""An atomic payment's relay freezes with a piece in flight. The operator charges the doubt. The piece never arrived, so the
customer gets all back, that part through a review which the operator releases. The income is then held against the equity.

With --returned the operator returns the review, so the charge stands. In the control the doubt is written off.
"""

import signal
import sys
import time
from decimal import Decimal

from firm import must
from frame import run
from operators import Network, need

PAYMENT = "/v1/accounts/main/payments/school"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b, c = net.line(3)
    net.main_hub.must("ledger", "deposit", a.invite, "1000", "USD")
    need("a budget", lambda: a.api("PUT", "/v1/budgets/USD@york", {"amount": "500"})[0] == 200)
    order = {"key": "school", "to": c.address, "amount": "1900", "mode": "atomic", "timeout_s": 8}
    net.main_hub.process.send_signal(signal.SIGSTOP)  # The hold is 1000, so the rest waits for a top-up.
    must(a, "POST", "/v1/accounts/main/payments?wait_s=0", order)
    need("a dry hold", lambda: Decimal((it := a.get(PAYMENT))["sent"]) > 980 and it["failure"])
    b.process.send_signal(signal.SIGSTOP)
    net.main_hub.process.send_signal(signal.SIGCONT)
    need("an overdue piece", lambda: a.balance(field="overdue") > 0, 40)
    doubt = "write_off" if control else "charge"
    need("its end", lambda: a.api("POST", f"{PAYMENT}/abandon?doubt={doubt}")[0] == 200, 40)
    b.restart()
    need("the return", lambda: a.get(PAYMENT)["outcome"] == "back", 100)
    kept, step = Decimal(0), "return" if "--returned" in sys.argv else "release"
    for it in a.get("/v1/reviews")["reviews"]:
        for _ in range(2):
            a.must("review", step, it["id"], "--account", "main")
        kept += Decimal(it["amount"]) * (step == "return")
    need("all to be back", lambda: a.balance() == 10000 - kept)
    time.sleep(5)
    (income,) = a.get("/v1/income")["methods"]
    moved = Decimal(a.get("/v1/books")[0]["equity"]) - 1000
    return moved == Decimal(income["net_income"]), (
        f"expected the equity to move by the net income; it moved by {moved}, and the net income is {income['net_income']}, "
        f"with {income['recovered']} recovered and {income['losses']} of losses"
    )


run(case)
