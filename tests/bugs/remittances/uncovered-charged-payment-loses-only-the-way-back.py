"""Half of an uncovered atomic payment with a fee arrives, and its receiver crashes. The operator charges the doubt.

The customer gets all back but the relay's fees. In the control the doubt is written off.
"""

import signal
from decimal import Decimal

from firm import must, open_account
from frame import run
from operators import Network, need

PAYMENT = "/v1/accounts/amina/payments/school"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, _, c = net.line(3)
    net.main_hub.must("ledger", "deposit", a.invite, "2000", "USD")
    open_account(a, "amina", "2000")
    a.put("/v1/accounts/amina/fee", {"share_ppm": 20_000, "credit_to": "main"})
    order = {"key": "school", "to": c.address, "amount": "1900", "mode": "atomic", "timeout_s": 8}
    net.main_hub.process.send_signal(signal.SIGSTOP)  # The hold is 1000, so the rest waits for a top-up.
    must(a, "POST", "/v1/accounts/amina/payments?wait_s=0", order)
    need("a dry hold", lambda: Decimal((it := a.get(PAYMENT))["sent"]) > 960 and it["failure"])
    c.stop()

    def refusals() -> int:
        return sum(it["count"] for it in a.get(PAYMENT)["attempt_log"] if it["refused_by"])

    before = refusals()
    net.main_hub.process.send_signal(signal.SIGCONT)
    need("a refused piece", lambda: refusals() > before, 40)
    doubt = "write_off" if control else "charge"
    need("its end", lambda: a.api("POST", f"{PAYMENT}/abandon?doubt={doubt}")[0] == 200, 40)
    c.start()
    need("the return", lambda: a.get(PAYMENT)["outcome"] == "back", 100)
    it, seen = a.get(PAYMENT), (a.balance("amina"), a.balance())
    return Decimal("1999.7") < seen[0] < 2000 and seen[1] == 10000, (
        f"expected the customer to have nearly 2000, and the fee's collector 10000; saw {seen}, "
        f"after {it['sent']} sent and {it['return']}"
    )


run(case)
