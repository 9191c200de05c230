"""The first piece of an atomic payment arrives unanswered, and is written off. Its relay then asks a tenth of the return.

That is more than a return may lose, so it waits until the fee is as it was. --accept: or until it is given up.
In the control the fee stays.
"""

import signal
import sys
from decimal import Decimal

from firm import must
from frame import run
from operators import Network, await_departure, need, within

PAYMENT = "/v1/accounts/main/payments/k"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b, c = net.line(3)
    need("a payment", lambda: a.pay(c.address, "1").complete)
    c.process.send_signal(signal.SIGSTOP)
    net.main_hub.process.send_signal(signal.SIGSTOP)
    order = {"key": "k", "to": c.address, "amount": "3000", "mode": "atomic", "timeout_s": 9}
    must(a, "POST", "/v1/accounts/main/payments?wait_s=0", order)
    await_departure([a, b, c])
    a.stop()
    c.process.send_signal(signal.SIGCONT)
    need("the answer", lambda: Decimal(b.lane(c)["flying_out"]["value"]) == 0)
    b.put("/v1/fee", {"fee_ppm": 100 if control else 100_000})
    b.stop()
    net.main_hub.process.send_signal(signal.SIGCONT)
    a.start()
    need("the write-off", lambda: a.api("POST", f"{PAYMENT}/abandon?doubt=write_off")[0] == 200, 60)
    need("nothing charged", lambda: Decimal(a.get(PAYMENT)["sent"]) == 0, 0)
    b.start()

    def back() -> Decimal:
        return Decimal(a.get(PAYMENT).get("return", {}).get("came_back") or 0)

    need("word of the return", lambda: a.get(PAYMENT).get("return"), 90)
    early = within(15, lambda: back() > 0) and not control
    if "--accept" in sys.argv:
        a.run("payment", "k", "--accept", "0")
    else:
        b.put("/v1/fee", {"fee_ppm": 100})
    has_come = within(60, lambda: back() > 0)
    return has_come and not early, f"expected the return to wait, and then come; saw early={early}, and {back()} back"


run(case)
