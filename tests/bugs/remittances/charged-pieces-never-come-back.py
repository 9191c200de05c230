"""Half of an atomic payment of 1,900 arrives, and its receiver crashes. The operator charges what is in doubt, which had not arrived.

The receiver returns, and tries to send the pieces back. In the control the doubt is written off.
"""

import signal
import time
from decimal import Decimal

from firm import CONTROL, must, run
from operators import Network, need, within

PAYMENT = "/v1/accounts/main/payments/school"


def case(net: Network) -> tuple[bool, str, str]:
    a, _, c = net.line(3)
    order = {"key": "school", "to": c.address, "amount": "1900", "mode": "atomic", "timeout_s": 8}

    # The hold is 1000, so the rest waits for a top-up.
    net.main_hub.process.send_signal(signal.SIGSTOP)
    must(a, "POST", "/v1/accounts/main/payments?wait_s=0", order)
    need("half the pieces", lambda: Decimal(a.get(PAYMENT)["sent"]) >= 800)
    c.stop()
    net.main_hub.process.send_signal(signal.SIGCONT)
    time.sleep(12)
    doubt = "write_off" if CONTROL else "charge"
    need("its end", lambda: a.api("POST", f"{PAYMENT}/abandon?doubt={doubt}")[0] == 200, 40)
    c.start()
    held = within(100, lambda: a.get(PAYMENT)["outcome"] == "back")
    payment = a.get(PAYMENT)
    return (
        held,
        "the pieces that arrived to come back",
        f"sent {payment['sent']}, {payment['outcome']} with {payment.get('return')}, and a balance of {a.balance()}",
    )


run(case)
