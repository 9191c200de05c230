"""Half of a covered atomic payment arrives, and its receiver crashes. The operator charges the doubt, which had not arrived.

In the control the doubt is written off.
"""

import signal
import time
from decimal import Decimal

from firm import must
from frame import run
from operators import Network, need

PAYMENT = "/v1/accounts/main/payments/school"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, _, c = net.line(3)
    net.main_hub.must("ledger", "deposit", a.invite, "1000", "USD")
    need("a budget", lambda: a.api("PUT", "/v1/budgets/USD@york", {"amount": "500"})[0] == 200)
    order = {"key": "school", "to": c.address, "amount": "1900", "mode": "atomic", "timeout_s": 8}
    net.main_hub.process.send_signal(signal.SIGSTOP)
    must(a, "POST", "/v1/accounts/main/payments?wait_s=0", order)
    need("half the pieces", lambda: Decimal(a.get(PAYMENT)["sent"]) >= 800)
    c.stop()
    net.main_hub.process.send_signal(signal.SIGCONT)
    time.sleep(12)
    need(
        "its end",
        lambda: a.api("POST", f"{PAYMENT}/abandon?doubt={'write_off' if control else 'charge'}")[0] == 200,
        40,
    )
    c.start()
    need("the return", lambda: a.get(PAYMENT)["outcome"] == "back", 100)
    it = a.get(PAYMENT)
    return not it.get("covered") or a.balance() == 10000, (
        f"expected a covered payment that is back to leave 10000; saw covered={it.get('covered')}, sent {it['sent']}, "
        f"{it['return']}, a balance of {a.balance()}, and equity of {a.get('/v1/books')[0]['equity']}"
    )


run(case)
