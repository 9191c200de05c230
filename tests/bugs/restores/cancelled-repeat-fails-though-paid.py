"""An approved payment arrives in a restore's lost window. Its repeat waits for approval again, and is then cancelled.

With --reject the approver rejects it, as one that she has already approved. In the control the backup has the payment.
"""

import sys

from approvers import require_approval, waiting
from firm import CONTROL, call, run
from operators import carries, need
from restores import back_up_once, restore_site

PAYMENTS = "/v1/accounts/main/payments"


def case(net):
    a, b = net.line(2)
    b.must("account", "pays-out", "main")
    ann = require_approval(a)
    order = {"key": "rent", "to": b.address, "amount": "100", "payee": {"name": "Bruno"}}
    if not CONTROL:
        back_up_once(a)
    call(a, "POST", PAYMENTS, order)
    a.must("approve", waiting(a), "--token", ann)
    first = call(a, "POST", PAYMENTS, order)[1]
    b.must("remittance", "take", first["id"], "--account", "main", "--key", "counter")
    b.must("remittance", "paid-out", first["id"], "--account", "main", "--reference", "slip")
    if CONTROL:
        back_up_once(a)
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    call(a, "POST", PAYMENTS, order)
    if "--reject" in sys.argv and not CONTROL:
        a.must("reject", waiting(a), "--token", ann)
        said = a.run("payment", "rent").last_line
    else:
        status, answer = call(a, "POST", f"{PAYMENTS}/rent/cancel?wait_s=5")
        said = f"{status} {answer.get('state')} {answer.get('outcome')} {answer.get('failure') or answer.get('error')}"
    status, again = call(a, "POST", PAYMENTS, order)
    return (
        a.balance() + b.balance() == 20_000 or again.get("error", {}).get("code") == "awaits_approval",
        "a payment that was paid out never to be called failed",
        (
            f"it end {first['state']}, and after the restore: {said}; a further repeat gets {status} "
            f"{again.get('state') or again['error']['message']}; payer {a.balance()}, payee {b.balance()}"
        ),
    )


run(case)
