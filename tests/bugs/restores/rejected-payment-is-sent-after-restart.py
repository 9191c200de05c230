"""In the day after a restore, a new payment is rejected by its approver while its receiver is down. The node restarts.

The control does not restart. With --cancel its payer cancels it instead, which holds.
"""

import signal
import sys
import time

from approvers import require_approval, waiting
from firm import call
from frame import run
from operators import Network, carries, need, within
from restores import back_up_once, restore_site

PAYMENTS = "/v1/accounts/main/payments"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    ann = require_approval(a)
    back_up_once(a)
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    a.must("restore", "--finish")
    b.stop()
    need("the link to go", lambda: not a.peers()[b.name]["up"])
    call(a, "POST", PAYMENTS, {"key": "rent", "to": b.address, "amount": "100"})
    if "--cancel" in sys.argv:
        said = call(a, "POST", f"{PAYMENTS}/rent/cancel?wait_s=1")[0]
    else:
        said = a.must("reject", waiting(a), "--token", ann).out.split("\n")[0]
    time.sleep(3)
    if not control:
        a.stop(signal.SIGTERM)
        a.start()
    b.start()
    need("the link", lambda: carries(a, b), 60)
    within(10, lambda: b.balance() != 10_000)
    shown = call(a, "GET", f"{PAYMENTS}/rent")[1]
    return b.balance() == 10_000, (
        f"expected a rejected payment never to be sent; saw {said!r}, then "
        f"{shown.get('state') or shown['error']['code']}, and {b.balance() - 10_000} arrive"
    )


run(case)
