"""Half of an atomic payment arrives, and its relay freezes with more in flight. The operator charges the doubt.

Only the receiver's word says that the overdue part never arrived, so the operator decides on it, and releases it.
--keep: the operator keeps it. In the control the doubt is written off, and no review opens.
"""

import signal
import sys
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
    a.restart()
    reviews, keeps = a.get("/v1/reviews")["reviews"], "--keep" in sys.argv
    held, before = sum(Decimal(it["amount"]) for it in reviews), a.balance()
    for it in reviews * 2:
        a.must("review", "return" if keeps else "release", it["id"], "--account", "main")
    expected = (0 if control else 1, 10000, before if keeps else 10000)
    seen = (len(reviews), before + held, a.balance())
    return seen == expected, f"expected {expected}; saw {seen} with {held} held and {a.get(PAYMENT)['return']}"


run(case)
